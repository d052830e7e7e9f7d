//! The two copies of the member file.

use std::fs;
use std::path::Path;

use edkv_log::MemberFile;

#[test]
fn the_copy_in_memory_does_not_grow_while_the_other_cannot_be_written() {
    let memory = tempfile::tempdir_in("/dev/shm").unwrap();
    let runtime = memory.path().join("runtime");
    let file = MemberFile::of(&runtime, &memory.path().join("missing"), "a0", Path::new("/data"));
    let sizes = [(); 3].map(|()| {
        assert!(file.note_cluster("first").is_err());
        fs::read_dir(&runtime).unwrap().map(|it| it.unwrap().metadata().unwrap().len()).sum::<u64>()
    });
    assert_eq!(sizes, [sizes[0]; 3]);
    assert_eq!(file.cluster().as_deref(), Some("first"));
}
