use std::collections::{BTreeMap, BTreeSet};

use super::*;
use crate::effect::Change;
use crate::table::Key;
use crate::table::segment::Segment;

/// Compares the segment's records with `model`, and all that its blocks count or list with what their pages hold.
fn check(segment: &Segment, model: &BTreeMap<u16, Vec<u8>>) {
    let (blocks, places) = (&segment.blocks, Vec::from_iter(segment.index.entries().iter().map(|it| it.place())));
    let (mut walk, mut walked) = (Walk::new(blocks.clone(), &segment.index), Vec::new());
    while walk.find_next() {
        let Record::Packed(record) = walk.take() else { unreachable!() };
        walked.push(record.bytes().to_vec());
    }
    assert!(walked.len() == model.len() && BTreeSet::from_iter(&walked) == BTreeSet::from_iter(model.values()));

    let (mut cell_bytes, mut padding, mut spans) = (vec![0; blocks.len()], 0, Vec::new());
    for place in places.iter().filter(|place| place.is_cell()) {
        let len = blocks.get(*place).packed_len();
        let size = cell::size(blocks.page(place.block()), place.offset(), len);
        (cell_bytes[place.block()], padding) = (cell_bytes[place.block()] + size as u16, padding + size - len);
        spans.push((place.block(), place.offset(), size));
    }
    assert!(blocks.all.iter().map(|it| it.note.cell_bytes).eq(cell_bytes.iter().copied()));
    let hole_bytes = blocks.all.iter().map(|it| u32::from(it.note.hole_bytes)).sum();
    let expected = (cell_bytes.into_iter().map(u32::from).sum(), hole_bytes, padding as u32);
    assert_eq!((blocks.cell_bytes, blocks.hole_bytes, blocks.padding_bytes), expected);

    let mut holes = blocks.holes.clone();
    while let Some(hole @ Hole { block, offset, size, .. }) = holes.best(1) {
        let len = Packed::at(blocks.page(block), offset).bytes().len();
        assert_eq!(cell::size(blocks.page(block), offset, len), size);
        spans.push((block, offset, size));
        holes.remove(hole);
    }
    spans.sort_unstable();
    assert!(spans.is_sorted_by(|&(block, offset, size), next| (block, offset + size) <= (next.0, next.1)));

    let link = |at: u16| Some(usize::from(at)).filter(|_| at != NO_BLOCK);
    let chain = std::iter::successors(link(blocks.first_vacant), |&at| link(blocks.all[at].note.next_vacant));
    let mut vacant = Vec::from_iter(chain.take(blocks.len() + 1));
    vacant.sort_unstable();
    assert_eq!(vacant, Vec::from_iter((0..blocks.len()).filter(|&at| places.iter().all(|it| it.block() != at))));
}

/// The values are made of the byte that begins a long padding. Their sizes drift, and lie on both sides of every limit.
#[test]
fn a_segment_and_its_old_clones_count_what_their_pages_hold() {
    let sizes = [0..4, 0..60, 95..100, 60..130, 0..400, 400..900, MAX_PAGED_BYTES - 20..MAX_PAGED_BYTES + 20];
    for mut random in (0..12).map(fastrand::Rng::with_seed) {
        let (tally, mut model, mut clone) = (&mut Tally::default(), BTreeMap::new(), None);
        let mut segment = Segment::new(random.bool(), tally);
        for _ in 0..150 {
            let (usual, deletes) = (random.usize(..sizes.len()), [0, 0, 10, 90][random.usize(..4)]);
            for _ in 0..300 {
                let (number, mut buffer) = (random.u16(..300), Vec::new());
                let name = number.to_le_bytes();
                let key = Key::new(&name, u64::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15));
                if random.u8(..100) < deletes && model.len() > 1 {
                    assert_eq!(segment.remove(key, tally, |_| ()).is_some(), model.remove(&number).is_some());
                    continue;
                }
                let size = if random.u8(..4) == 0 { random.usize(..sizes.len()) } else { usual };
                let value = vec![u8::MAX; random.usize(sizes[size].clone())];
                segment.insert(key, &New::pack(&Change::string(&name, &value, None), &mut buffer), tally, |_| ());
                model.insert(number, buffer);
            }
            check(&segment, &model);
            match random.u8(..10) {
                0 => segment.rebuild(tally),
                1 | 2 => clone = Some((segment.clone(), model.clone())),
                _ => clone.take().iter().for_each(|(segment, model)| check(segment, model)),
            }
        }
    }
}
