//! Any bytes, as the messages that are no frames: those of backups, recoveries, handshakes and reports, and the short
//! texts that name things. The first byte picks the kind. What is accepted must survive being encoded again.

#![no_main]

use std::fmt::{Debug, Display};
use std::str::FromStr;

use edkv_cluster::{ClusterFile, ClusterId, Placement};
use edkv_core::{backup, bootstrap, framing, recovery};
use serde::Serialize;
use serde::de::DeserializeOwned;

const KINDS: &[fn(&[u8])] = &[
    in_postcard::<backup::PointsPlan>,
    in_postcard::<backup::Ask>,
    in_postcard::<Result<backup::Changes, backup::TrailEnd>>,
    in_postcard::<bootstrap::Request>,
    in_postcard::<recovery::Request>,
    in_postcard::<recovery::Reply>,
    in_postcard::<edkv_acl::Users>,
    in_postcard::<edkv_wire::SlotMap>,
    in_json::<edkv_acl::Users>,
    in_json::<bootstrap::Answer>,
    in_json::<bootstrap::Watchword>,
    in_json::<recovery::Charter>,
    in_json::<edkv_log::Sighting>,
    in_json::<edkv_wire::hot::Hot>,
    as_text::<ClusterId>,
    as_text::<edkv_wire::FeedId>,
    as_text::<edkv_wire::Versions>,
    |name| _ = edkv_wire::history_of_feed(name),
    as_cluster_file,
    in_json::<Vec<edkv_wire::slow::SlowRequest>>,
];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&kind, bytes)) = input.split_first() else { return };
    KINDS[usize::from(kind) % KINDS.len()](bytes);
});

fn in_postcard<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    let again = |bytes: &[u8]| framing::decode::<T>(bytes).ok().map(|it| postcard::to_stdvec(&it).unwrap());
    again(bytes).inspect(|bytes| assert_eq!(again(bytes).as_ref(), Some(bytes)));
}

fn in_json<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    if let Ok(value) = serde_json::from_slice::<T>(bytes) {
        serde_json::from_slice::<T>(&serde_json::to_vec(&value).unwrap()).expect("what was encoded is valid");
    }
}

fn as_text<T: FromStr + Display + Debug + PartialEq>(bytes: &[u8]) {
    if let Ok(value) = String::from_utf8_lossy(bytes).parse::<T>() {
        assert_eq!(value.to_string().parse().ok(), Some(value));
    }
}

/// The bytes go between a file's first lines and its node.
fn as_cluster_file(bytes: &[u8]) {
    let node = "[[node]]\nid = 'a0'\nzone = 'a'\nclient = 'a:1'\npeer = 'a:2'";
    let text = format!("name = 'fuzz'\nshards = 2\nreplicas = 1\n{}\n{node}", String::from_utf8_lossy(bytes));
    match text.parse::<ClusterFile>() {
        Ok(file) => assert!(Placement::initial(&file).is_valid()),
        Err(why) => assert!(!bytes.is_empty(), "{why}"),
    }
}
