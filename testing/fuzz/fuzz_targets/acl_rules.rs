//! Any bytes, as the rules of `ACL SETUSER`, with one rule on each line, and as a listing of users.

#![no_main]

use edkv_acl::{AnyCommand, KeyAccess, User, Users};
use edkv_store::Work;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    match Users::from_listing(&String::from_utf8_lossy(bytes), &AnyCommand) {
        Ok(users) => assert_eq!(Users::from_listing(&users.listing(), &AnyCommand), Ok(users)),
        Err(error) => assert!(!error.0.contains(char::is_control)),
    }
    let rules = Vec::from_iter(bytes.split(|&byte| byte == b'\n'));
    let user = match User::default().with(&rules, &AnyCommand) {
        Ok(user) => user,
        Err(error) => return assert!(!error.0.contains(char::is_control)),
    };
    assert!(!user.rules().concat().contains(char::is_control));
    assert_eq!(User::try_from(user.rules()).as_ref(), Ok(&user));
    for selector in user.selectors() {
        let allows = |access| selector.allows_key(rules[0], access, &mut { Work::UNLIMITED });
        assert_eq!(allows(KeyAccess::Any), allows(KeyAccess::Read) || allows(KeyAccess::Write));
    }
});
