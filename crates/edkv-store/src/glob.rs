//! Redis's patterns, over bytes: `*`, `?`, `[a-z]`, `[^abc]`, and `\` to escape. The libraries for globs deal in
//! paths or in UTF-8, and differ at the edges.

/// Goes back only to the last `*`, so the time is at worst the product of the two lengths.
pub(crate) fn matches(mut pattern: &[u8], mut text: &[u8]) -> bool {
    // The pattern after the last `*`, and the text that this `*` has not swallowed yet.
    let mut retry = None;
    loop {
        if let [b'*', rest @ ..] = pattern {
            pattern = rest;
            retry = Some((pattern, text));
        } else if text.is_empty() {
            return pattern.is_empty();
        } else if let Some(rest) = match_one(pattern, text[0]) {
            (pattern, text) = (rest, &text[1..]);
        } else if let Some((after_star, [_, unswallowed @ ..])) = retry {
            (pattern, text) = (after_star, unswallowed);
            retry = Some((pattern, text));
        } else {
            return false;
        }
    }
}

/// What is left of `pattern` if its first element matches `byte`.
fn match_one(pattern: &[u8], byte: u8) -> Option<&[u8]> {
    match pattern {
        [] => None,
        [b'?', rest @ ..] => Some(rest),
        [b'[', b'^', class @ ..] => Some(search_class(class, byte)).filter(|(found, _)| !found).map(|(_, rest)| rest),
        [b'[', class @ ..] => Some(search_class(class, byte)).filter(|(found, _)| *found).map(|(_, rest)| rest),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => (*literal == byte).then_some(rest),
    }
}

/// Whether `byte` is in the class, and what follows the class. One that is never closed runs to the end.
fn search_class(mut class: &[u8], byte: u8) -> (bool, &[u8]) {
    let mut found = false;
    loop {
        let (one_end, other_end, rest) = match class {
            [] => return (found, class),
            [b']', rest @ ..] => return (found, rest),
            [b'\\', literal, rest @ ..] => (literal, literal, rest),
            [from, b'-', to, rest @ ..] => (from, to, rest),
            [literal, rest @ ..] => (literal, literal, rest),
        };
        found |= (one_end.min(other_end)..=one_end.max(other_end)).contains(&&byte);
        class = rest;
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn patterns_mean_what_they_do_in_redis() {
        let matches = |pattern: &str, text: &str| super::matches(pattern.as_bytes(), text.as_bytes());
        for (pattern, text) in
            [("*", ""), ("a*c", "abcbc"), ("?b", "ab"), ("[c-a]x", "bx"), ("[^a]", "b"), (r"\*", "*")]
        {
            assert!(matches(pattern, text), "{pattern} should match {text}");
        }
        for (pattern, text) in [("", "a"), ("a*c", "abcb"), ("?", ""), ("[^a]", "a"), (r"\*", "a"), ("[]", "]")] {
            assert!(!matches(pattern, text), "{pattern} should not match {text}");
        }
        assert!(!matches(&("a*".repeat(50) + "b"), &"a".repeat(200)));
    }
}
