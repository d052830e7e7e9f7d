//! Any bytes, as an object of an archive, and as a moment with the pieces that a restore reads for it.

#![no_main]

use edkv_archive::{Archive, Bucket, Moment, Name, Piece, Replay, open, seal};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    _ = (open::<Moment>("p", bytes), open::<Vec<Piece>>("p", bytes));
    _ = String::from_utf8_lossy(bytes).parse::<edkv_cluster::archive::Location>();

    let Ok(((moment, pieces), _)) = postcard::take_from_bytes::<(Moment, Vec<Piece>)>(bytes) else { return };
    assert_eq!(open("p", &seal("p", &pieces)).as_ref(), Ok(&pieces));
    let spans = Vec::from_iter(moment.chains.iter().flat_map(|chain| &chain.spans));
    if spans.iter().all(|(_, numbers)| *numbers.end() < 1_000) {
        _ = Archive::<Bucket>::names_for(&moment);
    }
    let (Ok(mut replay), Some((volume, numbers))) = (Replay::new(&moment), spans.first()) else { return };
    let name = Name { number: *numbers.start(), volume: *volume };
    if pieces.into_iter().all(|piece| replay.take(name, piece).is_ok()) {
        _ = replay.finish();
    }
});
