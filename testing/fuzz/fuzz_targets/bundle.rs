//! Segments of one stream, in any order and with any overlap, and then arbitrary bytes, as a strand of a bundle.

#![no_main]

use edkv_core::bundle::{Position, Reassembly};
use libfuzzer_sys::fuzz_target;

/// Everything that `input` makes readable, taken `step` bytes at a time.
fn read_all(reassembly: &mut Reassembly, mut input: &[u8], step: usize) -> Vec<u8> {
    let (mut position, mut stream, mut buffer) = (Position::default(), Vec::new(), vec![0; step]);
    loop {
        let mut output = &mut buffer[..];
        let outcome = reassembly.read(&mut position, &mut input, &mut output);
        let given = step - output.len();
        stream.extend(&buffer[..given]);
        if outcome.is_err() || given < step {
            return stream;
        }
    }
}

fuzz_target!(|input: (Vec<(u8, u8)>, u8, &[u8])| {
    let (stretches, step, noise) = input;
    let (mut strand, mut is_sent) = (Vec::new(), [false; 512]);
    for (offset, length) in stretches {
        let fields = [&u64::from(offset).to_le_bytes()[..], &u32::from(length).to_le_bytes()].concat();
        strand.extend([&fields[..], &crc32fast::hash(&fields).to_le_bytes()].concat());
        let stretch = usize::from(offset)..usize::from(offset) + usize::from(length);
        strand.extend(stretch.clone().map(|at| at as u8));
        is_sent[stretch].fill(true);
    }
    let (mut reassembly, step) = (Reassembly::default(), usize::from(step) + 1);
    let expected = Vec::from_iter((0..).take_while(|&at| is_sent[at]).map(|at| at as u8));
    assert_eq!(read_all(&mut reassembly, &strand, step), expected);
    read_all(&mut reassembly, noise, step);
});
