//! The commands that a `MULTI` has queued. All their arguments share one buffer.

use std::ops::Range;

use smallvec::SmallVec;

use super::DataCommand;

/// What a shard does for a [`Step`].
#[derive(Clone, Copy)]
pub enum Action {
    /// Runs the command.
    Run(DataCommand),
    /// Has the request's [`Interpreter`](super::Interpreter) run the script.
    Script,
    /// Leaves a blank for [`Ran::mark`](super::Ran::mark).
    Mark,
    /// Replies `OK` to the `ED.ONCE` that names the transaction.
    Once,
    /// Leaves a blank for a command without keys, which the caller runs afterwards.
    Skip,
}

/// The commands of a `MULTI`, in order.
#[derive(Default)]
pub struct Steps {
    /// Each command, and its part of `spans`.
    actions: Vec<(Action, Range<u32>)>,
    /// Each argument's part of `bytes`.
    spans: Vec<Range<u32>>,
    bytes: Vec<u8>,
}

/// One command of a `MULTI`.
#[derive(Clone, Copy)]
pub struct Step<'a> {
    /// What the shard does for it.
    pub action: Action,
    spans: &'a [Range<u32>],
    bytes: &'a [u8],
}

impl Steps {
    /// Adds a command, with its name and arguments. All arguments together must stay under 4 GiB.
    pub fn push(&mut self, action: Action, args: &[&[u8]]) {
        // Doubling a large buffer would take much of the connections' memory for nothing.
        let more = args.iter().map(|arg| arg.len()).sum::<usize>();
        if more > self.bytes.capacity() - self.bytes.len() {
            self.bytes.reserve_exact(more.max(self.bytes.len() / 8));
        }
        let first = self.spans.len() as u32;
        for arg in args {
            let start = self.bytes.len() as u32;
            self.bytes.extend_from_slice(arg);
            self.spans.push(start..self.bytes.len() as u32);
        }
        self.actions.push((action, first..self.spans.len() as u32));
    }

    /// The command at `position`.
    #[inline]
    pub fn at(&self, position: usize) -> Step<'_> {
        let (action, Range { start, end }) = self.actions[position];
        Step { action, spans: &self.spans[start as usize..end as usize], bytes: &self.bytes }
    }

    /// Every command.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Step<'_>> {
        (0..self.actions.len()).map(|position| self.at(position))
    }

    /// Drops the commands, and keeps the memory.
    #[inline]
    pub fn clear(&mut self) {
        self.actions.clear();
        self.spans.clear();
        self.bytes.clear();
    }

    /// The heap memory, in bytes.
    #[inline]
    pub fn memory(&self) -> usize {
        let actions = self.actions.capacity() * size_of::<(Action, Range<u32>)>();
        actions + self.spans.capacity() * size_of::<Range<u32>>() + self.bytes.capacity()
    }
}

impl<'a> Step<'a> {
    /// The command's name and arguments, in the form that a command takes.
    #[inline]
    pub fn args(&self) -> SmallVec<[&'a [u8]; 12]> {
        self.spans.iter().map(|span| &self.bytes[span.start as usize..span.end as usize]).collect()
    }
}
