//! A selector's patterns for keys or for channels. A user may have thousands, so a name is tried only against the
//! patterns that begin as the name does.

use edkv_store::{Work, matches_glob};

use crate::KeyAccess;

/// The work of one comparison in a search among the patterns.
const COMPARISON: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Patterns {
    /// In the order in which they were given.
    listed: Vec<Pattern>,
    /// The places in `listed`, in the order of their [parts](Pattern::parts).
    sorted: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Pattern {
    pub(crate) text: Box<str>,
    pub(crate) access: KeyAccess,
    literal_bytes: usize,
}

impl Pattern {
    /// The *literal*, which is the beginning that has no wildcard, and the rest.
    fn parts(&self) -> (&[u8], &[u8]) {
        self.text.as_bytes().split_at(self.literal_bytes)
    }
}

fn literal_bytes(text: &[u8]) -> usize {
    text.iter().position(|byte| br"*?[\".contains(byte)).unwrap_or(text.len())
}

impl Patterns {
    /// The pattern counts only after [`Self::settle`].
    pub(crate) fn add(&mut self, text: &str, access: KeyAccess) {
        self.listed.push(Pattern { text: text.into(), access, literal_bytes: literal_bytes(text.as_bytes()) });
    }

    /// Merges each repeated pattern into its first mention, and sorts the patterns.
    pub(crate) fn settle(&mut self) {
        self.sort();
        let (listed, mut is_repeated) = (&mut self.listed, vec![false; self.sorted.len()]);
        self.sorted.dedup_by(|&mut later, &mut first| {
            is_repeated[later] = listed[later].text == listed[first].text;
            if is_repeated[later] && listed[later].access != listed[first].access {
                listed[first].access = KeyAccess::ReadWrite;
            }
            is_repeated[later]
        });
        if self.sorted.len() < listed.len() {
            let mut is_repeated = is_repeated.into_iter();
            listed.retain(|_| is_repeated.next() == Some(false));
            self.sort();
        }
    }

    fn sort(&mut self) {
        self.sorted = (0..self.listed.len()).collect();
        self.sorted.sort_by_key(|&place| self.listed[place].parts());
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Pattern> {
        self.listed.iter()
    }

    /// Whether the very pattern `text` gives `access`.
    pub(crate) fn has(&self, text: &[u8], access: KeyAccess) -> bool {
        let found =
            self.sorted.binary_search_by_key(&text.split_at(literal_bytes(text)), |&it| self.listed[it].parts());
        found.is_ok_and(|at| self.listed[self.sorted[at]].access.includes(access))
    }

    /// Whether one pattern matches `name`, and gives `access`. If `work` runs out, the safe answer is no.
    pub(crate) fn allow(&self, name: &[u8], access: KeyAccess, work: &mut Work) -> bool {
        let literal_at = |place: usize| self.listed[place].parts().0;
        // Each literal in `untried` that begins `name` also begins `start`, and so sorts no later than `start`.
        let (mut untried, mut start) = (&self.sorted[..], name);
        while !untried.is_empty() && work.pay(COMPARISON * (1 + untried.len().ilog2() as usize)).is_ok() {
            untried = &untried[..untried.partition_point(|&place| literal_at(place) <= start)];
            while let Some(&place) = untried.split_off_last() {
                let (literal, rest) = self.listed[place].parts();
                let Some(end) = name.strip_prefix(literal) else {
                    start = &name[..literal.iter().zip(name).take_while(|(own, other)| own == other).count()];
                    break;
                };
                if self.listed[place].access.includes(access)
                    && (rest == b"*" || matches_glob(rest, end, work) == Ok(true))
                {
                    return true;
                } else if work.pay(COMPARISON + literal.len()).is_err() {
                    return false;
                }
            }
        }
        false
    }
}
