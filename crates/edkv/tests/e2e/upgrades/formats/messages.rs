//! Samples of what nodes send each other, and what `edkv init` and `edkv recover` exchange with nodes.
//!
//! Each line has a type, a value's bytes in hex, and the value in JSON. The values come from random bytes that happen to
//! decode, so they reach every variant without a list that could go out of date.

use std::collections::BTreeSet;
use std::fs;

use anyhow::{Context, Result};
use edkv_cluster::{Placement, Update};
use edkv_core::{Frame, bootstrap, recovery};
use edkv_wire::Version;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{samples, versions};

/// Decodes a value from the start of some bytes. Returns the value encoded again, and in JSON.
type Decoder = fn(&[u8]) -> Option<(Vec<u8>, String)>;

const TYPES: [(&str, Decoder); 6] = [
    ("frame", decode::<Frame>),
    ("update", decode::<Update>),
    ("init-request", decode::<bootstrap::Request>),
    ("init-reply", decode::<bootstrap::Stage>),
    ("recover-request", decode::<recovery::Request>),
    ("recover-reply", decode::<recovery::Reply>),
];
const ATTEMPTS: usize = 1_000_000;

fn decode<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<(Vec<u8>, String)> {
    let value: T = postcard::from_bytes(bytes).ok()?;
    Some((postcard::to_stdvec(&value).ok()?, serde_json::to_string(&value).ok()?))
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Keeps each value that shows a name of a field or a variant, after another name, for the first time.
pub(super) fn make(placement: &Placement) -> Result<String> {
    let changes = postcard::to_stdvec(&placement.since(0).context("the placement has changed")?)?;
    let rare = [postcard::to_stdvec(placement)?, changes, postcard::to_stdvec("[]")?];
    let (mut rng, mut lines) = (fastrand::Rng::with_seed(1), String::new());
    for (name, decode) in TYPES {
        let mut seen = BTreeSet::new();
        for _ in 0..ATTEMPTS {
            let mut bytes = Vec::new();
            for _ in 0..48 {
                match rng.u8(..50) {
                    0 => bytes.extend(&rare[rng.usize(..rare.len())]),
                    1..10 => bytes.push(rng.u8(..20)),
                    _ => bytes.push(rng.u8(..2)),
                }
            }
            let Some((bytes, json)) = decode(&bytes) else { continue };
            let is_name = |word: &&str| word.len() > 1 && word.chars().all(|it| it.is_ascii_alphabetic() || it == '_');
            let names: Vec<_> = json.split('"').filter(is_name).collect();
            let pairs = [""].iter().chain(&names).zip(&names).map(|(before, name)| format!("{before} {name}"));
            if pairs.filter(|pair| seen.insert(pair.clone())).count() > 0 {
                lines += &format!("{name} {} {json}\n", hex(&bytes));
            }
        }
    }
    Ok(lines)
}

#[test]
fn the_messages_of_each_version_are_read_and_written_unchanged() -> Result<()> {
    // This build talks to no build of an earlier layout.
    for version in versions().filter(|&version| version >= Version::LAYOUT) {
        for line in fs::read_to_string(samples(version).join("messages.txt"))?.lines() {
            let [name, digits, _] = line.splitn(3, ' ').collect::<Vec<_>>()[..] else { panic!("{line}") };
            let bytes = (0..digits.len()).step_by(2).map(|at| u8::from_str_radix(&digits[at..at + 2], 16));
            let (_, decode) = TYPES.iter().find(|(known, _)| *known == name).context("the type is unknown")?;
            let again = decode(&bytes.collect::<Result<Vec<_>, _>>()?);
            let again = again.map(|(bytes, json)| format!("{name} {} {json}", hex(&bytes)));
            assert_eq!(again.as_deref(), Some(line), "the encoding of version {version} has changed");
        }
    }
    Ok(())
}
