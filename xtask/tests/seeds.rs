//! No property test may draw other cases in CI than it does on a contributor's machine.

mod sources;

/// The first test of each `proptest!` block in `source` that sets no seed.
fn unseeded(source: &str) -> Vec<&str> {
    let heads = source.split("proptest! {").skip(1).filter_map(|block| block.split_once("fn "));
    let bad = heads.filter(|(head, _)| !head.contains("properties!(") && !head.contains("rng_seed"));
    bad.filter_map(|(_, rest)| rest.split('(').next()).collect()
}

#[test]
fn every_property_test_has_a_seed() {
    assert_eq!(unseeded("proptest! {\n#[test]\nfn a() {}}\nproptest! {\n#![b(properties!())]\nfn c() {}}"), ["a"]);
    let sources = sources::all();
    let bad: Vec<_> = sources.iter().flat_map(|source| unseeded(source)).collect();
    assert!(bad.is_empty(), "begin these blocks with `#![proptest_config(edkv_seeds::properties!())]`: {bad:#?}");
}
