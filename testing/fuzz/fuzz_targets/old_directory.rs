//! Data directories that earlier builds wrote, before and after their migration, with edits to any file and to the marker.

#![no_main]

mod data_directory;

use std::sync::{Arc, LazyLock};
use std::{fs, iter};

use data_directory::{Edits, edit, forge_file_header};
use edkv_cluster::Placement;
use edkv_core::bootstrap::{load_placement, open_migrated, owner};
use edkv_core::replica::RecoveryError;
use edkv_log::{FreshnessMarker, MemDisk, Options, Recovered, Result};

const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../crates/edkv/tests/samples");

struct Machine {
    disk: MemDisk,
    tmpfs: MemDisk,
    placement: Placement,
}

static HEALTHY: LazyLock<[Machine; 3]> = LazyLock::new(|| {
    let machines = [1, 2, 2].map(Machine::of_version);
    machines[2].start(1).unwrap();
    machines
});

impl Machine {
    fn of_version(version: u32) -> Self {
        let (disk, tmpfs) = (MemDisk::new(), MemDisk::new());
        for file in fs::read_dir(format!("{SAMPLES}/version-{version}/data")).unwrap().flatten() {
            disk.put_file(file.file_name().to_str().unwrap(), fs::read(file.path()).unwrap());
        }
        tmpfs.put_file("marker", fs::read(format!("{SAMPLES}/version-{version}/marker")).unwrap());
        Self { placement: load_placement(&disk).unwrap().unwrap(), disk, tmpfs }
    }

    fn start(&self, entropy: u64) -> Result<Recovered, RecoveryError> {
        let (disk, owner) = (Arc::new(self.disk.clone()), owner(&self.placement, 0));
        let open =
            || edkv_log::open(disk.clone(), FreshnessMarker::on(&self.tmpfs), &owner, Options::default(), entropy);
        open_migrated(&self.placement, open).map(|(_, recovered)| recovered)
    }
}

/// Each group's chunks and records.
fn contents(recovered: Recovered) -> Vec<(u32, Vec<Vec<u8>>)> {
    let items = |group| recovered.chunks(group).chain(recovered.records(group)).map(Result::unwrap);
    recovered.groups().map(|group| (group, items(group).collect())).collect()
}

libfuzzer_sys::fuzz_target!(|input: (u8, bool, Edits, Edits)| {
    let (machine, is_forged, of_disk, of_marker) = input;
    let Machine { disk, tmpfs, placement } = &HEALTHY[usize::from(machine) % HEALTHY.len()];
    let machine = Machine { disk: disk.copy(), tmpfs: tmpfs.copy(), placement: placement.clone() };
    // An old owner file or marker is several headers.
    let forge: fn(&str, &mut [u8]) =
        |_, file| iter::successors(Some(0), |&at| Some(at + forge_file_header(&mut file[at..])?)).for_each(drop);
    edit(&machine.disk, "", &of_disk, is_forged.then_some(forge));
    edit(&machine.tmpfs, "", &of_marker, is_forged.then_some(forge));

    let Ok(first) = machine.start(2).map(contents) else { return };
    assert!(first == contents(machine.start(3).expect("what opened once opens again")), "a second start differs");
});
