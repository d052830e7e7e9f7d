//! Open bugs of logins.

use std::fs;

use anyhow::Result;
use edkv_acl::PasswordHash;

use super::with_eve;
use crate::tools::init::edkv;

#[test]
#[should_panic(expected = "known issue: the backup has a fast hash")]
fn a_backup_has_no_fast_hash_of_a_password() {
    let manifest = || -> Result<String> {
        let (cluster, ..) = with_eve("+@all ~*")?;
        edkv(&cluster, &["backup", "saved"], 0)?;
        Ok(fs::read_to_string(cluster.dir().join("saved/manifest.json"))?)
    };
    let hash = PasswordHash::of(b"pw").to_string();
    assert!(!manifest().unwrap().contains(&hash), "known issue: the backup has a fast hash");
}
