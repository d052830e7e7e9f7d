//! A backup's manifest, with any bytes in place of any part. What is accepted must survive being saved again.

#![no_main]

#[allow(dead_code, reason = "only the command line makes a manifest from a placement")]
#[path = "../../../crates/edkv/src/backup/manifest.rs"]
mod manifest;

const SAMPLE: &[u8] = br#"{"moment": {"unix_ms": 5, "files": [], "users": {"version": 3, "by_name":
    {"billing": {"user": ["on", "nopass", "~trip:*", "+@all"], "retired": [], "on_since": 3}}}}}"#;

libfuzzer_sys::fuzz_target!(|edit: (u8, u8, &[u8])| {
    let (before, rest) = SAMPLE.split_at(SAMPLE.len().min(edit.0.into()));
    let edited = [before, edit.2, rest.get(edit.1.into()..).unwrap_or_default()].concat();
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join(manifest::NAME), edited).unwrap();
    if let Ok(moment) = manifest::moment_of(directory.path()) {
        manifest::save(directory.path(), moment.as_ref()).unwrap();
        assert_eq!(manifest::moment_of(directory.path()).unwrap(), moment);
    }
});
