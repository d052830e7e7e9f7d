//! Any bytes, as the member file that a reboot has left. The cluster that is noted afterwards must be the one read back.

#![no_main]

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use edkv_log::MemberFile;

libfuzzer_sys::fuzz_target!(|left: &[u8]| {
    let private = || tempfile::Builder::new().permissions(fs::Permissions::from_mode(0o700)).tempdir_in("/dev/shm");
    let [state, first_boot, second_boot, third_boot] = [(); 4].map(|()| private().unwrap());
    let file = |runtime: &Path| MemberFile::of(runtime, state.path(), "a0", Path::new("/data"));
    file(first_boot.path()).note_cluster("old").unwrap();
    fs::write(state.path().read_dir().unwrap().next().unwrap().unwrap().path(), left).unwrap();

    file(second_boot.path()).note_cluster("new").unwrap();
    for boot in [second_boot, third_boot] {
        assert_eq!(file(boot.path()).cluster().as_deref(), Some("new"));
    }
});
