//! Recovery from edited checkpoint files.
#![no_main]

mod data_directory;

use data_directory::{Edits, check, forge_file_header, read_u32};

libfuzzer_sys::fuzz_target!(|input: (bool, Edits)| {
    let (forged, edits) = input;
    check("checkpoint", &edits, forged.then_some(|name, file| _ = forge(name, file)));
});

fn forge(name: &str, file: &mut [u8]) -> Option<()> {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(name.as_bytes());
    let mut at = forge_file_header(file)?;
    loop {
        let end = at + 8 + read_u32(file, at)?;
        let chunk = file.get_mut(at..end)?;
        hasher.update(&chunk[..4]);
        hasher.update(&chunk[8..]);
        chunk[4..8].copy_from_slice(&hasher.clone().finalize().to_le_bytes());
        at = end;
    }
}
