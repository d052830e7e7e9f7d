//! Redis's glob patterns, over bytes: `*`, `?`, `[a-z]`, `[^abc]`, and `\` to escape. Glob libraries work on paths or
//! UTF-8, and differ from Redis in edge cases.

/// Whether `text` matches the glob `pattern`. Backtracks only to the last `*`, so the work is at most the product of the two lengths.
/// `pay` is told of the comparisons, and may end the search with its error.
#[inline]
pub fn matches<E>(mut pattern: &[u8], mut text: &[u8], mut pay: impl FnMut(usize) -> Result<(), E>) -> Result<bool, E> {
    // The pattern after the last `*`, and the text that the `*` has not consumed yet.
    let mut retry = None;
    loop {
        pay(1)?;
        if let [b'*', rest @ ..] = pattern {
            pattern = rest;
            retry = Some((pattern, text));
            continue;
        }
        let [byte, rest_of_text @ ..] = text else { return Ok(pattern.is_empty()) };
        let (is_match, rest) = match_one(pattern, *byte);
        pay(pattern.len() - rest.len())?;
        if is_match {
            (pattern, text) = (rest, rest_of_text);
        } else if let Some((after_star, [_, unconsumed @ ..])) = retry {
            (pattern, text) = (after_star, unconsumed);
            retry = Some((pattern, text));
        } else {
            return Ok(false);
        }
    }
}

/// Whether the first element of `pattern` matches `byte`, and what follows that element.
#[inline]
fn match_one(pattern: &[u8], byte: u8) -> (bool, &[u8]) {
    match pattern {
        [] => (false, pattern),
        [b'?', rest @ ..] => (true, rest),
        [b'[', b'^', class @ ..] => {
            let (found, rest) = search_class(class, byte);
            (!found, rest)
        }
        [b'[', class @ ..] => search_class(class, byte),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => (*literal == byte, rest),
    }
}

/// Whether `byte` is in the class, and the pattern after the class. An unclosed class runs to the end.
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
        let matches = |pattern: &str, text: &str| {
            super::matches(pattern.as_bytes(), text.as_bytes(), |_| Ok::<_, ()>(())).unwrap()
        };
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
