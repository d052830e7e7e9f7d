//! The members of a leaf, in one allocation. The parent knows their number, and so can prefetch them in one step.

use std::ops::Deref;

use triomphe::Arc;

/// A leaf grows by this many members at a time, and shrinks when twice as many places are unused.
pub(super) const SPARE: usize = 4;

/// A clone shares the members. Every edit copies them first if they are shared.
#[derive(Clone)]
pub(super) struct Leaf<T> {
    /// The members, and then defaults.
    places: Arc<[T]>,
    len: usize,
}

impl<T> Deref for Leaf<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        &self.places[..self.len]
    }
}

impl<T> From<Vec<T>> for Leaf<T> {
    fn from(members: Vec<T>) -> Self {
        Self { len: members.len(), places: members.into() }
    }
}

impl<T: Clone + Default> Leaf<T> {
    /// Takes `members`, and has room for `capacity`.
    #[inline(never)]
    fn taking(members: &mut [T], capacity: usize) -> Self {
        let places = (0..capacity).map(|at| members.get_mut(at).map(std::mem::take).unwrap_or_default()).collect();
        Self { places, len: members.len() }
    }

    pub(super) fn is_shared(&self) -> bool {
        !self.places.is_unique()
    }

    /// Where the reference count is, and how many bytes it takes with the members and the next place.
    #[inline(always)]
    pub(super) fn span(&self) -> (*const u8, usize) {
        let members = self.places[..].as_ptr().cast::<u8>();
        (members.wrapping_sub(size_of::<usize>()), size_of::<usize>() + (self.len + 1) * size_of::<T>())
    }

    #[inline(always)]
    pub(super) fn members_mut(&mut self) -> &mut [T] {
        if branches::unlikely(!self.places.is_unique()) {
            self.places = self.places.iter().cloned().collect();
        }
        &mut Arc::get_mut(&mut self.places).expect("nothing else has the copy")[..self.len]
    }

    #[inline]
    pub(super) fn insert(&mut self, at: usize, member: T) {
        let len = self.len;
        if len == self.places.len() {
            *self = Self::taking(self.members_mut(), len + SPARE.min(len));
        }
        self.len += 1;
        let members = self.members_mut();
        members[len] = member;
        members[at..].rotate_right(1);
    }

    #[inline]
    pub(super) fn remove(&mut self, at: usize) -> T {
        let members = self.members_mut();
        let member = std::mem::take(&mut members[at]);
        members[at..].rotate_left(1);
        self.shorten(1);
        member
    }

    pub(super) fn append(&mut self, mut right: Self) {
        let (middle, len) = (self.len, self.len + right.len);
        *self = Self { len, ..Self::taking(self.members_mut(), len) };
        self.members_mut()[middle..].swap_with_slice(right.members_mut());
    }

    pub(super) fn upper_half(&mut self) -> Self {
        let (middle, len) = (self.len / 2, self.len);
        let upper = Self::taking(&mut self.members_mut()[middle..], len - middle + SPARE);
        self.shorten(upper.len);
        upper
    }

    /// Forgets the last members, which must have been replaced by defaults.
    #[inline(always)]
    fn shorten(&mut self, by: usize) {
        self.len -= by;
        let capacity = self.len + SPARE;
        if self.places.len() > capacity + SPARE {
            *self = Self::taking(self.members_mut(), capacity);
        }
    }
}
