//! The limits on a script's time and memory.
//!
//! The limit is given in the store's units of [work](Work). Instructions, allocations and the library's loops are all
//! counted, but no count can bound Lua's time: one instruction may walk a chain of colliding keys. So the count mostly
//! decides how often to look at the clock, and the time decides when the script ends. Where the clock is
//! [frozen](Clocks::FROZEN), the count ends the script alone.
//!
//! Once the limit is passed, every further instruction raises an error, so no `pcall` can go on.
//!
//! The meter is the thread's, since Lua's hook takes no argument of ours.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::time::Duration;

use edkv_store::Work;
use mlua::ffi;
use rustix::time::{ClockId, clock_gettime};

/// The work of copying one byte into new memory.
pub(crate) const COPIED_BYTE: usize = 2;
/// The work of looking at one byte.
pub(crate) const SCANNED_BYTE: usize = 6;
/// The work of one of Lua's instructions, or one step of a match.
pub(crate) const STEP: usize = 16;
/// The work of reading or writing one element of a table.
pub(crate) const ELEMENT: usize = 64;

/// The time that [`Work::LIMIT`] buys. With the undoing of its writes, a script then holds its shard for about 50 ms.
/// One step of a BullMQ worker can take a third of this, and cannot be made smaller (journal/736-limiting-a-script.md).
const MICROSECONDS: usize = 36_000;
/// The time that [`Work::LIGHT`] buys, in the first try of a script.
const LIGHT_MICROSECONDS: usize = 500;
/// The count may reach so many times the limit. It takes every lookup for a cache miss, which a script's seldom are.
const COUNT_LEEWAY: usize = 24;
/// The largest string, or part of a table. This bounds the time of one instruction.
const MAX_BLOCK_BYTES: usize = 6 << 20;

/// The work between two looks at the clock.
const WORK_PER_LOOK: usize = 128 << 10;
/// The most instructions between two looks.
const MOST_INSTRUCTIONS_PER_LOOK: usize = 512;
/// The bytes that the instructions between two looks may read, if each reads the largest value. That is about 1 ms.
const BYTES_PER_LOOK: usize = 1 << 20;
/// Reading the processor's time is a system call, so it is read only this often.
const PROCESSOR_TIME_EVERY: Duration = Duration::from_micros(200);

/// The clocks by which scripts are timed.
#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    /// A monotonic clock that is cheap to read.
    pub wall: fn() -> Duration,
    /// The time for which this thread has run.
    pub processor: fn() -> Duration,
}

impl Clocks {
    /// The machine's clocks.
    pub const SYSTEM: Self = Self { wall: || read(ClockId::Monotonic), processor: || read(ClockId::ThreadCPUTime) };
    /// Clocks that stand still, for a run that must be repeatable. Only the count of its work then ends a script.
    pub const FROZEN: Self = Self { wall: || Duration::ZERO, processor: || Duration::ZERO };
}

fn read(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

/// What one run may use.
#[derive(Clone, Copy)]
pub(crate) struct Limit {
    pub(crate) work: usize,
    /// The run may allocate a byte for so many units of `work`.
    pub(crate) work_per_byte: usize,
    pub(crate) clocks: Clocks,
    /// Whether passing the limit fails the request. If so, the time for which the thread did not run is left out.
    pub(crate) is_final: bool,
}

/// The script must end.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OverLimit;

struct Meter {
    /// The interpreter that is running, or null.
    state: Cell<*mut ffi::lua_State>,
    limit: Cell<Limit>,
    is_over: Cell<bool>,
    /// Whether Lua's own code is running, which can take a failed allocation.
    is_in_lua: Cell<bool>,
    /// The wall clock's reading at the start, moved on by the time for which the thread did not run.
    started: Cell<Duration>,
    processor_at_start: Cell<Duration>,
    processor_read_at: Cell<Duration>,
    /// The work counted up to the last look, and since.
    counted: Cell<usize>,
    recent: Cell<usize>,
    /// The part of `recent` that only [hastens](hasten) the next look.
    uncounted: Cell<usize>,
    left_at_look: Cell<usize>,
    allocated: Cell<usize>,
    largest: Cell<usize>,
    instructions_per_look: Cell<usize>,
    /// mlua's allocator, which does the allocating.
    allocator: Cell<Option<ffi::lua_Alloc>>,
}

thread_local! {
    static METER: Meter = const {
        Meter {
            state: Cell::new(null_mut()),
            limit: Cell::new(Limit { work: 0, work_per_byte: 0, clocks: Clocks::FROZEN, is_final: false }),
            is_over: Cell::new(false),
            is_in_lua: Cell::new(false),
            started: Cell::new(Duration::ZERO),
            processor_at_start: Cell::new(Duration::ZERO),
            processor_read_at: Cell::new(Duration::ZERO),
            counted: Cell::new(0),
            recent: Cell::new(0),
            uncounted: Cell::new(0),
            left_at_look: Cell::new(0),
            allocated: Cell::new(0),
            largest: Cell::new(0),
            instructions_per_look: Cell::new(0),
            allocator: Cell::new(None),
        }
    };
}

/// Counts work that has been done, or a little that is about to be.
#[inline]
pub(crate) fn spend(work: usize) -> Result<(), OverLimit> {
    METER.with(|meter| meter.spend(work))
}

/// Counts work that cannot be interrupted, before it is done. Fails unless all of it fits.
#[inline]
pub(crate) fn reserve(work: usize) -> Result<(), OverLimit> {
    if work > WORK_PER_LOOK && (look().is_err() || work > left()) {
        return Err(stop());
    }
    spend(work)
}

/// Brings the next look at the clock nearer, for work that is possible but unlikely. The work is not counted.
#[inline]
pub(super) fn hasten(work: usize) -> Result<(), OverLimit> {
    METER.with(|meter| {
        meter.uncounted.set(meter.uncounted.get() + work);
        meter.spend(work)
    })
}

/// Appends `bytes` to a string that the library is building, within the limits.
#[inline]
pub(crate) fn append(string: &mut Vec<u8>, bytes: &[u8]) -> Result<(), OverLimit> {
    check_size(string.len() + bytes.len())?;
    string.extend_from_slice(bytes);
    spend(STEP + COPIED_BYTE * bytes.len())
}

/// Fails if no value may have so many bytes.
#[inline]
pub(crate) fn check_size(bytes: usize) -> Result<(), OverLimit> {
    if bytes > MAX_BLOCK_BYTES { Err(stop()) } else { Ok(()) }
}

/// Looks at the clock.
pub(crate) fn look() -> Result<(), OverLimit> {
    METER.with(Meter::look)
}

/// The work that was left at the last look at the clock.
pub(crate) fn left() -> usize {
    METER.with(|meter| meter.left_at_look.get())
}

/// Ends the script.
#[cold]
pub(crate) fn stop() -> OverLimit {
    METER.with(Meter::stop)
}

/// Notes that one instruction may now read so many bytes, so that the clock is looked at often enough.
pub(super) fn note_size(bytes: usize) {
    METER.with(|meter| meter.note_size(bytes));
}

pub(super) fn largest() -> usize {
    METER.with(|meter| meter.largest.get())
}

/// Says whether Lua's own code runs from now on. Returns what was so until now.
#[inline]
pub(super) fn set_in_lua(is_in_lua: bool) -> bool {
    METER.with(|meter| meter.is_in_lua.replace(is_in_lua))
}

/// A run that is being measured.
pub(super) struct Running(());

/// # Safety
///
/// `state` must outlive the result.
pub(super) unsafe fn start(state: *mut ffi::lua_State, limit: Limit, largest: usize) -> Running {
    METER.with(|meter| {
        assert!(meter.state.replace(state).is_null(), "no script runs within another");
        let now = (limit.clocks.wall)();
        meter.limit.set(limit);
        meter.is_over.set(false);
        meter.started.set(now);
        if limit.is_final {
            meter.processor_at_start.set((limit.clocks.processor)());
            meter.processor_read_at.set(now);
        }
        [&meter.counted, &meter.recent, &meter.uncounted, &meter.allocated].into_iter().for_each(|count| count.set(0));
        meter.left_at_look.set(limit.work);
        meter.largest.set(largest);
        meter.look_every(instructions_per_look(largest));
    });
    Running(())
}

impl Running {
    /// Returns the work that is left, which is 0 if the limit was passed.
    pub(super) fn finish(self) -> usize {
        look().map_or(0, |()| left())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        METER.with(|meter| meter.state.set(null_mut()));
        set_in_lua(false);
    }
}

fn instructions_per_look(largest: usize) -> usize {
    (BYTES_PER_LOOK / largest.max(1)).clamp(1, MOST_INSTRUCTIONS_PER_LOOK)
}

impl Meter {
    #[inline]
    fn spend(&self, work: usize) -> Result<(), OverLimit> {
        self.recent.set(self.recent.get().saturating_add(work));
        if self.recent.get() < WORK_PER_LOOK { Ok(()) } else { self.look() }
    }

    #[inline(never)]
    fn look(&self) -> Result<(), OverLimit> {
        if self.is_over.get() {
            return Err(OverLimit);
        }
        self.counted.set(self.counted.get().saturating_add(self.recent.take() - self.uncounted.take()));
        let work_per_microsecond = match self.limit.get().is_final {
            true => Work::LIMIT.left() / MICROSECONDS,
            false => Work::LIGHT.left() / LIGHT_MICROSECONDS,
        };
        let by_time = self.time_used().as_nanos() as usize * work_per_microsecond / 1000;
        let by_memory = self.allocated.get() * self.limit.get().work_per_byte;
        let used = by_time.max(by_memory).max(self.counted.get() / COUNT_LEEWAY);
        self.left_at_look.set(self.limit.get().work.saturating_sub(used));
        if self.left_at_look.get() == 0 { Err(self.stop()) } else { Ok(()) }
    }

    fn time_used(&self) -> Duration {
        let Limit { clocks, is_final, .. } = self.limit.get();
        let now = (clocks.wall)();
        if is_final && now > self.processor_read_at.get() + PROCESSOR_TIME_EVERY {
            let has_run = (clocks.processor)().saturating_sub(self.processor_at_start.get());
            self.started.set(self.started.get().max(now.saturating_sub(has_run)));
            self.processor_read_at.set(now);
        }
        now.saturating_sub(self.started.get())
    }

    fn stop(&self) -> OverLimit {
        self.is_over.set(true);
        self.left_at_look.set(0);
        // Every later payment then looks, and fails.
        self.recent.set(WORK_PER_LOOK);
        self.look_every(1);
        OverLimit
    }

    #[inline]
    fn note_size(&self, bytes: usize) {
        if bytes > self.largest.get() {
            self.largest.set(bytes);
            if instructions_per_look(bytes) < self.instructions_per_look.get() {
                self.look_every(instructions_per_look(bytes));
                // That has restarted Lua's countdown to the next look.
                _ = self.look();
            }
        }
    }

    fn look_every(&self, instructions: usize) {
        self.instructions_per_look.set(instructions);
        if !self.state.get().is_null() {
            // SAFETY: the state outlives its run. Lua allows this call at any moment, even from a signal handler.
            unsafe { ffi::lua_sethook(self.state.get(), Some(hook), ffi::LUA_MASKCOUNT, instructions as c_int) };
        }
    }

    /// Counts an allocation. Returns whether it must fail.
    #[inline]
    fn refuses(&self, old_size: usize, size: usize) -> bool {
        self.allocated.set(self.allocated.get() + (size - old_size).min(MAX_BLOCK_BYTES));
        // Only arrays grow, and an instruction gets through an element of 16 bytes as fast as through a byte of a string.
        self.note_size(if old_size == 0 { size } else { size / 16 });
        let is_over = check_size(size).and_then(|()| reserve(2 * ELEMENT + COPIED_BYTE * size)).is_err();
        is_over && self.is_in_lua.get()
    }
}

unsafe extern "C-unwind" fn hook(state: *mut ffi::lua_State, _: *mut ffi::lua_Debug) {
    let is_over = METER.with(|meter| {
        meter.recent.set(meter.recent.get().saturating_add(STEP * meter.instructions_per_look.get()));
        meter.look().is_err()
    });
    if is_over {
        // SAFETY: a hook has free slots on the stack and may raise an error. Nothing here needs dropping.
        unsafe {
            ffi::lua_pushnil(state);
            ffi::lua_error(state)
        }
    }
}

/// Has the meter see every allocation of `state`.
///
/// # Safety
///
/// mlua must have made `state`, and must not close it before [`detach`].
pub(super) unsafe fn attach(state: *mut ffi::lua_State) {
    let mut data = null_mut();
    // SAFETY: `allocate` passes every call on to the old allocator, with that one's own data.
    unsafe {
        METER.with(|meter| meter.allocator.set(Some(ffi::lua_getallocf(state, &mut data))));
        ffi::lua_setallocf(state, allocate, data);
    }
}

/// Puts mlua's allocator back. mlua frees its data only if it finds that allocator.
///
/// # Safety
///
/// `state` must have been [attached](attach) on this thread.
pub(super) unsafe fn detach(state: *mut ffi::lua_State) {
    let (mut data, allocator) = (null_mut(), METER.with(|meter| meter.allocator.get()));
    // SAFETY: the data is still that allocator's own.
    unsafe {
        ffi::lua_getallocf(state, &mut data);
        ffi::lua_setallocf(state, allocator.expect("the state was attached"), data);
    }
}

unsafe extern "C" fn allocate(data: *mut c_void, block: *mut c_void, old_size: usize, size: usize) -> *mut c_void {
    let allocator = METER.with(|meter| {
        let is_refused = size > old_size && !meter.state.get().is_null() && meter.refuses(old_size, size);
        meter.allocator.get().filter(|_| !is_refused)
    });
    // SAFETY: the arguments are Lua's own.
    allocator.map_or(null_mut(), |allocator| unsafe { allocator(data, block, old_size, size) })
}
