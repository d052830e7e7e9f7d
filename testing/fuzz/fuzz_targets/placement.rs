//! Edits to a placement as it is stored, in the old layout and the present one, and to the operations that change it.

#![no_main]

mod data_directory;

use std::sync::LazyLock;

use data_directory::{Edits, edit};
use edkv_cluster::{AdminOp, OldPlacement, Placement};
use edkv_core::bootstrap::{Watchwords, load_placement, save_placement};
use edkv_log::MemDisk;

const OLD_IDENTITY: &[u8] = include_bytes!("../../../crates/edkv/tests/samples/version-2/data/identity");
const WATCHWORDS: &str = "00000000\n3\n3\n[[0,{\"sealed\":[0,1,2],\"digest\":null}]]";
const OPERATIONS: &str = r#"{"finalize":{"version":4,"nodes":["a0"]}}
{"role":{"role":"stopped","id":"7","seen":1000}}
{"role":{"role":{"following":"import"},"id":"7","seen":1000}}
{"split":100}
{"add":{"id":"a1","zone":"a","client":"a1:1","peer":"a1:2"}}
{"set":{"name":"feed_keys","value":"trip:* fare:*"}}
{"set":{"name":"notify_keyspace_events","value":"KEA"}}
{"set":{"name":"write_off_after","value":"90s"}}
{"home":{"shards":[1],"zone":"a"}}
{"drain":"a0"}"#;

static HEALTHY: LazyLock<(MemDisk, Placement)> = LazyLock::new(|| {
    let disk = MemDisk::new();
    disk.put_file("identity", OLD_IDENTITY.into());
    let mut old = load_placement(&disk).unwrap().unwrap();
    // A shard can be split, and the role changed, only once the leaders have reported this.
    let id = Some(old.cluster_id);
    old.shards.iter_mut().chain([&mut old.meta_group]).for_each(|placed| placed.history.id = id);
    let apply = |it: Placement, line| it.apply(&serde_json::from_str(line).unwrap()).unwrap().unwrap_or(it);
    let changed = OPERATIONS.lines().fold(old.clone(), apply);
    save_placement(&disk, &changed).unwrap();
    disk.put_file("watchwords", WATCHWORDS.into());
    // No node has these two files. They are here to be edited with the others.
    disk.put_file("operations", OPERATIONS.into());
    disk.put_file("postcard", postcard::to_stdvec(&changed).unwrap());
    (disk, old)
});

fn changed_by(operations: &[u8], placement: &Placement) -> Placement {
    let operations =
        operations.split(|&byte| byte == b'\n').filter_map(|it| serde_json::from_slice::<AdminOp>(it).ok());
    operations.fold(placement.clone(), |placement, it| placement.apply(&it).ok().flatten().unwrap_or(placement))
}

/// Recomputes the checksum on the first line.
fn forge(name: &str, file: &mut [u8]) {
    if let Some((checksum, [_, rest @ ..])) = file.split_at_mut_checked(8)
        && !["operations", "postcard"].contains(&name)
    {
        checksum.copy_from_slice(format!("{:08x}", crc32fast::hash(rest)).as_bytes());
    }
}

fn check_round_trips(placement: &Placement) {
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(placement).unwrap()).as_ref(), Ok(placement));
    assert_eq!(&serde_json::from_slice::<Placement>(&serde_json::to_vec(placement).unwrap()).unwrap(), placement);
}

libfuzzer_sys::fuzz_target!(|edits: Edits| {
    let (disk, old) = (HEALTHY.0.copy(), &HEALTHY.1);
    edit(&disk, "", &edits, Some(forge));
    let file = |name| disk.files().into_iter().find(|file| file.0 == name).unwrap().1;

    load_placement(&disk).iter().flatten().for_each(check_round_trips);
    postcard::from_bytes(&file("postcard")).iter().for_each(check_round_trips);
    postcard::from_bytes::<OldPlacement>(&file("postcard")).map(Placement::from).iter().for_each(check_round_trips);
    Watchwords::load(&disk, 0, |sealed| Some(sealed.into())).iter().for_each(|it| it.renew(old, || 1));

    let changed = changed_by(&file("operations"), old);
    assert!(changed.is_valid(), "peers would refuse {changed:?}");
    check_round_trips(&changed);
});
