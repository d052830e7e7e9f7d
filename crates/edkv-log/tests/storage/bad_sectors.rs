//! A sector that cannot be read is damage like any other.

use proptest::prelude::*;
use proptest::sample::Index;

use crate::fixture::{Fixture, Step, replay, script};

proptest! {
    #![proptest_config(edkv_seeds::properties!())]
    #[test]
    fn a_directory_with_a_bad_sector_opens_whole_or_with_a_known_loss(
        script in script(120),
        (file, place) in any::<(Index, Index)>(),
        has_marker: bool,
    ) {
        let mut fixture = Fixture::after(&script);
        if !has_marker {
            fixture.reboot(0);
        }
        let files = Vec::from_iter(fixture.disk.files());
        let (name, bytes) = file.get(&files);
        fixture.disk.fail_reads_of(name, place.index(bytes.len() + 1));
        let recovered = fixture.open().unwrap();
        let state = replay(&recovered);
        prop_assert!(fixture.once_had(&state));
        prop_assert!(state == fixture.flushed || recovered.loss.is_some(), "{}", recovered.finding);

        let later = fixture.open().unwrap();
        prop_assert_eq!((replay(&later), later.loss), (state, recovered.loss));
    }
}

#[test]
fn the_records_before_a_bad_sector_are_kept() {
    let mut fixture = Fixture::after(&[Step::Record(0, 5), Step::Flush, Step::Record(0, 20_000), Step::Flush]);
    let (name, _) = fixture.disk.files().into_iter().find(|(name, _)| name.starts_with("segment")).unwrap();
    fixture.disk.fail_reads_of(&name, 10_000);
    let recovered = fixture.open().unwrap();
    assert_eq!((replay(&recovered)[&0].len(), recovered.loss.is_some()), (1, true));
}
