//! Any text, as the setting `durable_keys` on its first line, and as a key after that.

#![no_main]

use edkv_cluster::KeyPatterns;
use edkv_store::{Context, DurableRule, Growth, Store, Work, lookup, matches_glob};

libfuzzer_sys::fuzz_target!(|text: &str| {
    let (setting, key) = text.split_once('\n').unwrap_or((text, ""));
    let Ok(patterns) = setting.parse::<KeyPatterns>() else { return };
    assert_eq!(String::from(patterns.clone()).parse().as_ref(), Ok(&patterns));

    let mut store = Store::new(1);
    store.announce_durable_rule(&DurableRule { version: 1, patterns: patterns.as_str().into(), ..Default::default() });
    let context = Context { now_ms: 0, uncertainty_ms: 0, index: 1, room: 0, memory_room: 0, growth: Growth::ANY };
    let outcome = store.execute(lookup(b"get").unwrap(), &[b"get", key.as_bytes()], context, &mut Default::default());
    let matches =
        |pattern: &str| matches_glob(pattern.as_bytes(), key.as_bytes(), &mut Work::default()).is_ok_and(|it| it);
    assert!(outcome.unwrap().has_durable_key || !patterns.as_str().split_whitespace().any(matches));
});
