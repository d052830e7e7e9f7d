//! Parses the next requests of one session or of several, and prefetches their keys, so that their cache misses overlap.
//! What is found here goes with each request to its shard: nothing is parsed, looked up or hashed twice.

use std::ops::Range;

use arrayvec::ArrayVec;
use edkv_core::replica::Shard;
use edkv_store::{ElementPrefetch, Fetches, HashedKey, Prefetch, Store};
use edkv_wire::resp::RequestParser;
use edkv_wire::slot;

use super::Handler;
use crate::{Args, Command, Flags, Node, Table};

/// About as many gets as a cohort runs in one turn. A request's number must fit in a byte.
const MAX_REQUESTS: usize = 224;
/// The most arguments of all the requests together. A request with more is parsed and run by itself.
const MAX_ARGS: usize = 6 * MAX_REQUESTS;
/// A request finds its [`Group`] by its shard's number, modulo this.
const SHARD_BINS: usize = 64;

/// Whole requests from the front of some sessions' inputs.
pub struct Lookahead<'a, N: Node> {
    args: ArrayVec<&'a [u8], MAX_ARGS>,
    requests: ArrayVec<Parsed<'a, N>, MAX_REQUESTS>,
    groups: ArrayVec<Group, MAX_REQUESTS>,
    /// The latest group of each bin. Anything, if there is none.
    bins: [u8; SHARD_BINS],
}

/// Requests whose keys are in one shard, and so are prefetched under one hold of its lock.
#[derive(Clone, Copy)]
struct Group {
    shard: u32,
    /// Each request names the [one before](Parsed::earlier).
    last: u8,
    writes: bool,
}

/// The number of no request.
const NONE: u8 = u8::MAX;

/// Where one session's requests lie in a [`Lookahead`].
#[derive(Default)]
pub struct Part {
    first_arg: usize,
    requests: Range<usize>,
}

/// One session's requests, from the front of its input.
pub struct Requests<'a, N: Node> {
    args: Args<'a>,
    requests: &'a [Parsed<'a, N>],
}

/// What is known of a request before it runs. None of this depends on the requests before it.
pub(crate) struct Parsed<'a, N: Node> {
    /// The row that the first word names. The request may not fit its arity.
    pub(super) command: Option<&'static Command<N>>,
    pub(super) key: Option<FirstKey<'a>>,
    /// Where the arguments are among those of a [`Lookahead`].
    args: Range<u32>,
    pub(crate) wire_bytes: usize,
    /// The request before this one in its [`Group`].
    earlier: u8,
    /// Where a hashed key is in the list of those that are prefetched.
    prefetch: u8,
}

/// The key at a command's usual position.
pub(crate) struct FirstKey<'a> {
    pub(crate) slot: u16,
    /// The shard that owned the slot a moment ago, if the lookahead has asked.
    pub(crate) shard: Option<u32>,
    /// Set if the key has been prefetched.
    hashed: Option<HashedKey<'a>>,
}

/// The keys or the elements of one shard that have steps of their prefetch left.
struct Underway {
    shard: u32,
    items: Range<usize>,
}

impl<'a> FirstKey<'a> {
    #[inline(always)]
    pub(crate) fn hashed(&self) -> Option<&HashedKey<'a>> {
        self.hashed.as_ref()
    }
}

impl<'a, N: Node> Parsed<'a, N> {
    /// A request that has been parsed by itself.
    pub(crate) fn alone(args: &[&'a [u8]], wire_bytes: usize) -> Self {
        Self::new(args, 0, wire_bytes, None)
    }

    /// Finds the command and its key. `last` is the command of the request before.
    #[inline(always)]
    fn new(args: &[&'a [u8]], first_arg: usize, wire_bytes: usize, last: Option<&'static Command<N>>) -> Self {
        let (mut command, mut key) = (None, None);
        if let Some(name) = args.first() {
            command = Table::named_after(last, name);
        }
        if let Some(position @ 1..) = command.map(|it| it.outlook.key_position)
            && let Some(bytes) = args.get(usize::from(position))
        {
            key = Some(FirstKey { slot: slot(bytes), shard: None, hashed: None });
        }
        Self {
            command,
            key,
            args: first_arg as u32..(first_arg + args.len()) as u32,
            wire_bytes,
            earlier: NONE,
            prefetch: 0,
        }
    }

    /// The shard of a data command that never waits for a key.
    #[inline(always)]
    fn shard_for_streak(&self) -> Option<u32> {
        self.command.filter(|it| it.outlook.joins_streaks).and(self.key.as_ref())?.shard
    }

    /// Hashes the key, and returns the beginning of its prefetch.
    #[inline(always)]
    fn hash_key(&mut self, store: &Store, all_args: &[&'a [u8]]) -> Option<Prefetch> {
        let (command, key) = (self.command?, self.key.as_mut()?);
        let position = self.args.start as usize + usize::from(command.outlook.key_position);
        let (bytes, rest) = all_args.get(position..self.args.end as usize)?.split_first()?;
        let hashed = store.hash_key(bytes, key.slot);
        key.hashed = Some(hashed);
        Some(match rest {
            _ if !command.has(Flags::WRITE) => hashed.to_prefetch().for_read(),
            [] => hashed.to_prefetch().for_value(0, false),
            [value] => hashed.to_prefetch().for_value(value.len(), false),
            // The value of `SETEX` follows its time.
            [first, second, ..] => hashed.to_prefetch().for_value(first.len().max(second.len()), true),
        })
    }

    #[inline(always)]
    fn element_to_prefetch(&self, store: &Store, all_args: &[&'a [u8]]) -> Option<ElementPrefetch<'a>> {
        let Handler::Data(command) = &self.command?.handler else { return None };
        let args = all_args.get(self.args.start as usize..self.args.end as usize)?;
        store.element_to_prefetch(self.key.as_ref()?.hashed()?, command.spec, args)
    }
}

impl Part {
    /// How many requests the session has there.
    #[inline]
    pub fn count(&self) -> usize {
        self.requests.len()
    }
}

impl<N: Node> Default for Lookahead<'_, N> {
    #[inline(always)]
    fn default() -> Self {
        Self { args: ArrayVec::new(), requests: ArrayVec::new(), groups: ArrayVec::new(), bins: [0; _] }
    }
}

impl<'a, N: Node> Lookahead<'a, N> {
    pub(crate) fn clear(&mut self) {
        self.args.clear();
        self.requests.clear();
        self.groups.clear();
    }

    /// Adds the first requests of `input`, as far as there is room, and as [`RequestParser::parse_whole`] takes them.
    pub(crate) fn add(&mut self, parser: &RequestParser, mut input: &'a [u8]) -> Part {
        let (first_arg, first) = (self.args.len(), self.requests.len());
        let (mut start, mut last) = (first_arg, self.requests.last().and_then(|it| it.command));
        while !self.requests.is_full()
            && let Some(rest) = parser.parse_whole(input, MAX_ARGS - start, |arg| self.args.push(arg))
        {
            let request = Parsed::new(&self.args[start..], start, input.len() - rest.len(), last);
            (input, start, last) = (rest, self.args.len(), request.command);
            self.requests.push(request);
        }
        self.args.truncate(start);
        Part { first_arg, requests: first..self.requests.len() }
    }

    /// How many requests there are.
    #[inline]
    pub fn count(&self) -> usize {
        self.requests.len()
    }

    /// Prefetches the keys, and then the elements that the requests name in large collections.
    #[inline(never)]
    pub fn prefetch(&mut self, node: &N) {
        if self.requests.len() < 2 {
            return;
        }
        self.group_by_shard(node);
        self.groups.iter().for_each(|group| node.prefetch_shard(group.shard, group.writes));
        let (mut keys, mut underway, fetches) = (ArrayVec::new(), ArrayVec::new(), &mut Fetches::default());
        let (mut elements, mut of_elements) = (ArrayVec::new(), ArrayVec::new());
        for number in 0..self.groups.len() {
            let (Group { shard, last, writes }, start) = (self.groups[number], keys.len());
            let begin = |shard: &Shard| {
                shard.prefetch_heap_for_command(writes);
                self.hash_keys(last, shard.store(), &mut keys, fetches)
            };
            if let Some(has_element) = node.peek(shard, begin) {
                underway.push((Underway { shard, items: start..keys.len() }, if has_element { last } else { NONE }));
            }
            fetches.start_if_many();
        }
        take_steps(node, &mut underway, fetches, |Underway { shard, items }, &last, store, fetches| {
            let goes_on = store.prefetch_each(&mut keys[items.clone()], fetches);
            if !goes_on && last != NONE {
                let items = self.find_elements(last, store, &mut elements);
                of_elements.extend((!items.is_empty()).then_some((Underway { shard: *shard, items }, ())));
            }
            goes_on
        });
        for request in &mut self.requests {
            if let Some(FirstKey { hashed: Some(hashed), .. }) = &mut request.key {
                hashed.remember(&keys[usize::from(request.prefetch)]);
            }
        }
        take_steps(node, &mut of_elements, fetches, |underway, (), store, fetches| {
            let elements = &mut elements[underway.items.clone()];
            elements.iter_mut().for_each(|element| _ = element.take_if(|it| !store.prefetch_element(it, fetches)));
            elements.iter().any(Option::is_some)
        });
    }

    #[inline(always)]
    fn group_by_shard(&mut self, node: &N) {
        // In a loop of its own, no mispredicted branch keeps these cache misses apart.
        for key in self.requests.iter_mut().flat_map(|request| &mut request.key) {
            key.shard = Some(node.shard_of(key.slot));
        }
        for (number, request) in (0..).zip(&mut self.requests) {
            let Some(FirstKey { shard: Some(shard), .. }) = request.key else { continue };
            let writes = request.command.is_some_and(|it| it.has(Flags::WRITE));
            let bin = &mut self.bins[shard as usize % SHARD_BINS];
            match self.groups.get_mut(usize::from(*bin)) {
                Some(group) if group.shard == shard => {
                    request.earlier = std::mem::replace(&mut group.last, number);
                    group.writes |= writes;
                }
                _ => {
                    *bin = self.groups.len() as u8;
                    self.groups.push(Group { shard, last: number, writes });
                    node.prefetch_lock(shard);
                }
            }
        }
    }

    /// Adds the keys of the group that ends with request `next` to `keys`, and takes the first step for each. Returns whether
    /// any of the requests may name an element.
    #[inline(never)]
    fn hash_keys(
        &mut self,
        mut next: u8,
        store: &Store,
        keys: &mut ArrayVec<Prefetch, MAX_REQUESTS>,
        fetches: &mut Fetches,
    ) -> bool {
        let (start, mut has_element) = (keys.len(), false);
        while let Some(request) = self.requests.get_mut(usize::from(next)) {
            if let Some(key) = request.hash_key(store, &self.args) {
                request.prefetch = keys.len() as u8;
                keys.push(key);
            }
            has_element |= request.command.is_some_and(|it| it.outlook.has_element);
            next = request.earlier;
        }
        store.prefetch_each(&mut keys[start..], fetches);
        store.prefetch_last_writes(&keys[start..], fetches);
        has_element
    }

    /// Adds what the group that ends with request `next` names in large collections. Returns where that is in `elements`.
    #[inline(never)]
    fn find_elements(
        &self,
        mut next: u8,
        store: &Store,
        elements: &mut ArrayVec<Option<ElementPrefetch<'a>>, MAX_REQUESTS>,
    ) -> Range<usize> {
        let start = elements.len();
        while let Some(request) = self.requests.get(usize::from(next)) {
            if let element @ Some(_) = request.element_to_prefetch(store, &self.args) {
                elements.push(element);
            }
            next = request.earlier;
        }
        start..elements.len()
    }

    /// The requests that [`Session::look_ahead`](crate::Session::look_ahead) has added.
    #[inline]
    pub fn requests(&self, part: Part) -> Requests<'_, N> {
        Requests { args: &self.args[part.first_arg..], requests: &self.requests[part.requests] }
    }
}

/// Takes every shard's items one step further in turn, so that no step waits for the memory that the last one asked for.
/// `step` returns whether more remain. The items of a shard that is busy are not prefetched.
#[inline(always)]
fn take_steps<N: Node, T>(
    node: &N,
    underway: &mut ArrayVec<(Underway, T), MAX_REQUESTS>,
    fetches: &mut Fetches,
    mut step: impl FnMut(&Underway, &T, &Store, &mut Fetches) -> bool,
) {
    fetches.start();
    while !underway.is_empty() {
        underway.retain(|(some, more)| {
            let goes_on = node.peek(some.shard, |shard| step(some, more, shard.store(), fetches));
            fetches.start_if_many();
            goes_on == Some(true)
        });
        fetches.start();
        underway.iter().for_each(|(some, _)| node.prefetch_lock(some.shard));
    }
}

impl<N: Node> Default for Requests<'_, N> {
    fn default() -> Self {
        Self { args: &[], requests: &[] }
    }
}

impl<'a, N: Node> Requests<'a, N> {
    pub(crate) fn one(args: Args<'a>, request: &'a Parsed<'a, N>) -> Self {
        Self { args, requests: std::slice::from_ref(request) }
    }

    /// The shard of the next request, if that may be part of a streak.
    #[inline(always)]
    pub(crate) fn next_shard(&self) -> Option<u32> {
        self.requests.first()?.shard_for_streak()
    }

    #[inline(always)]
    pub(crate) fn take_next(&mut self) -> Option<(Args<'a>, &'a Parsed<'a, N>)> {
        let request = self.requests.split_off_first()?;
        Some((self.args.split_off(..(request.args.end - request.args.start) as usize)?, request))
    }
}
