//! The rules' parser and their meaning. `cargo xtask compat` compares both with a real Valkey.

use std::sync::Arc;

use edkv_acl::{AnyCommand, CommandFacts, Entry, KeyAccess, User, Users, UsersChange, check_name};
use edkv_store::{Work, matches_glob};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;

const COMMAND_RULES: &[&str] = &[
    "+@all", "-@all", "+@read", "-@read", "+@write", "+get", "-get", "+ed.get", "-ed.get", "+get|a", "-get|a", "-set",
];

fn user(rules: &str) -> User {
    User::default().with(&Vec::from_iter(rules.split(' ')), &AnyCommand).unwrap()
}

fn any_rule() -> impl Strategy<Value = String> {
    prop_oneof![
        select(COMMAND_RULES).prop_map(String::from),
        "on|OFF|nopass|resetpass|reset|resetkeys|allkeys|allchannels|durable|nodurable|clearselectors|[><][ab]",
        r"(~|%R~|%W~|%rw~|&)[a*()é]{0,2}",
        r"\((~[a)]|\+get| ){0,4}\)?",
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 4000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn a_user_is_the_same_after_being_stored(rules in vec(any_rule(), 0..8)) {
        if let Ok(user) = User::default().with(&rules, &AnyCommand) {
            prop_assert_eq!(User::try_from(user.rules()), Ok(user));
        }
    }

    #[test]
    fn any_bytes_give_printable_rules_or_a_printable_error(start in "[~&+(%#>]?", rest in vec(any::<u8>(), 0..4)) {
        let text = match User::default().with(&[[start.as_bytes(), &rest].concat()], &AnyCommand) {
            Ok(user) => user.rules().concat(),
            Err(error) => error.0,
        };
        prop_assert!(!text.contains(char::is_control), "{text:?}");
    }

    #[test]
    fn the_last_rule_that_fits_a_command_decides(rules in vec(select(COMMAND_RULES), 0..8), key in "[aAb]") {
        let first_arg = Some(key.as_bytes());
        let facts = CommandFacts { name: "ed.get", variant_of: Some("get"), first_arg, categories: &["read"], is_implied: false };
        let fits = |rule: &&&str| ["@all", "@read", "get", "ed.get"].contains(&&rule[1..]) || (&rule[1..] == "get|a" && key != "b");
        let is_allowed = User::default().with(&rules, &AnyCommand).unwrap().selectors()[0].allows_command(&facts);
        prop_assert_eq!(is_allowed, rules.iter().rfind(fits).is_some_and(|rule| rule.starts_with('+')));
    }

    #[test]
    fn many_patterns_allow_what_any_of_them_does(rules in vec(("R|W", "[abc]{0,3}[*?]?[ab]?"), 1..12), key in "[abc]{0,4}") {
        let user = user(&Vec::from_iter(rules.iter().map(|(access, pattern)| format!("%{access}~{pattern}"))).join(" "));
        let (key, mut work) = (key.as_bytes(), Work::default());
        let is_allowed = rules.iter().any(|(access, it)| access == "R" && matches_glob(it.as_bytes(), key, &mut work) == Ok(true));
        prop_assert_eq!(user.selectors()[0].allows_key(key, KeyAccess::Read, &mut work), is_allowed);
    }

    #[test]
    fn a_pattern_means_what_it_does_in_keys(pattern in r"[ab*?\[\]^\\-]{0,6}", key in r"[ab*\\]{0,4}") {
        let (user, key) = (user(&format!("%R~{pattern}")), key.as_bytes());
        let allows = |access| user.selectors()[0].allows_key(key, access, &mut Work::default());
        prop_assert_eq!(Ok(allows(KeyAccess::Read)), matches_glob(pattern.as_bytes(), key, &mut Work::default()));
        prop_assert!(!allows(KeyAccess::Write) && !allows(KeyAccess::ReadWrite));
    }
}

fn changed(users: &Users, name: &str, rules: Option<&str>) -> Result<Users, edkv_acl::BadRule> {
    let entry = rules.map(|rules| Entry { user: Arc::new(user(rules)), ..Entry::default() });
    users.after(&UsersChange { base: users.version, entries: [(name.to_owned(), entry)].into() }, users.version + 1)
}

#[test]
fn a_user_that_was_off_or_deleted_is_not_the_same_user() {
    let mut users = Users::default();
    let steps = [Some("on"), Some("on +get"), Some("off"), Some("on"), None, Some("on")];
    let since = steps.map(|rules| {
        users = changed(&users, "eve", rules).unwrap();
        users.get("eve").map(|entry| entry.on_since)
    });
    assert_eq!(since, [Some(1), Some(1), Some(1), Some(4), None, Some(6)]);
}

#[test]
fn the_latest_deleted_names_are_kept_and_are_no_users() {
    let mut users = Users::default();
    for name in (0..=1000).map(|number| format!("u{number}")) {
        let earlier = changed(&users, &name, Some("on")).unwrap();
        users = changed(&earlier, &name, None).unwrap().noting_deletions(&earlier);
    }
    assert_eq!(["u0", "u1", "u1000", "other"].map(|name| users.has_deleted(name)), [false, true, true, false]);
    assert!(users.iter().next().is_none() && users.get("deleted u1").is_none());
}

#[test]
fn limits_refuse_growth_but_never_a_revocation() {
    assert!(User::default().with(&[format!("~{}", "a".repeat(1 << 16))], &AnyCommand).is_err());
    assert!(User::default().with(&["()"; 65], &AnyCommand).is_err());
    let mut users = changed(&Users::default(), "eve", Some("on")).unwrap();
    for (number, bytes) in [32_768; 16].into_iter().chain((0..15).rev().map(|bits| 1 << bits)).enumerate() {
        users = changed(&users, &format!("u{number}"), Some(&format!("on ~{}", "a".repeat(bytes)))).unwrap_or(users);
    }
    assert!(changed(&users, "one-more", Some("on")).unwrap_err().0.contains("at most"));
    assert!(changed(&users, "eve", Some("off")).is_ok() && changed(&users, "eve", None).is_ok());
}

#[test]
fn a_name_is_printable_and_cannot_pass_for_one_with_a_cluster_id() {
    for name in ["", "a b", "a\nb", "\u{feff}a", "a@0123456789abcdef", &"a".repeat(65)] {
        assert!(check_name(name.as_bytes()).is_err(), "{name:?}");
    }
    assert!(check_name("zoë@example.com".as_bytes()).is_ok());
}
