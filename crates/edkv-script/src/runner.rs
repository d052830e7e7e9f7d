//! Finding, compiling and running the scripts of one request.

use std::cell::Cell;

use edkv_store::Work;
use edkv_wire::resp::Writer;

use crate::cache::Origin;
use crate::commands::Commands;
use crate::header::Header;
use crate::vm::{self, Chunk, Fault, Interpreter, Stack, Value, meter};
use crate::{Digest, Form, Host, Invocation, Keys, MAX_SCRIPT_BYTES, Scripts, library, replies};

/// The error for a digest that the node does not know. Libraries then send the script.
pub const NO_SCRIPT: &str = "NOSCRIPT No matching script.";

/// An interpreter whose compiled scripts take more than this is replaced by an empty one.
const MAX_COMPILED_BYTES: usize = 4 << 20;
/// A request may allocate a byte for so many units of its work: 32 MiB for [`Work::LIMIT`].
const WORK_PER_BYTE: usize = 2;

thread_local! {
    /// Made when the thread first runs a script.
    static IDLE: Cell<Option<Box<Engine>>> = const { Cell::new(None) };
}

/// A thread's interpreter, and the scripts that it has compiled.
struct Engine {
    interpreter: Interpreter,
    compiled: hashbrown::HashMap<Digest, (Header, Chunk)>,
}

/// Why a script has no reply of its own. The `Display` text is an error reply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The script is unknown or malformed, or has raised or returned this error. Its earlier writes stay.
    #[error("{0}")]
    Error(String),
    /// The script has passed a limit, its own or its transaction's. The transaction will be rolled back.
    #[error(
        "ERR the script needs too much time or memory; nothing was changed. Have it do less at a time, and call it \
         again for the rest"
    )]
    OverLimit,
    /// The script was given no keys, and has asked for one in this slot. It has done nothing.
    #[error("ERR a script in a MULTI without keys cannot use a key; declare one of its keys")]
    NeedsSlot(u16),
}

/// A script that is ready to run, by the [`Runner`] that prepared it.
#[derive(Clone, Copy, Debug)]
pub struct Prepared {
    chunk: Chunk,
    /// Whether both the command and the script's flags allow writes.
    pub may_write: bool,
}

/// Runs the scripts of one request on this thread's interpreter. Drop it only after the shard's lock.
pub struct Runner<'a> {
    scripts: &'a Scripts,
    /// `None` until a script needs it.
    engine: Option<Box<Engine>>,
    /// The work that is left for compiling.
    work: usize,
    work_per_byte: usize,
    /// Whether passing the limit is final. Otherwise the request is tried again, with more.
    is_last_try: bool,
}

impl<'a> Runner<'a> {
    /// A runner for a request that is limited to `work`.
    pub fn new(scripts: &'a Scripts, work: Work) -> Self {
        let (work, is_last_try) = (work.left(), work.left() > Work::LIGHT.left());
        Self { scripts, engine: None, work, work_per_byte: WORK_PER_BYTE, is_last_try }
    }

    /// Lets the scripts allocate only about so many `bytes`, but no less than a light request may.
    pub fn limit_memory(&mut self, bytes: usize) {
        self.work_per_byte = WORK_PER_BYTE.max(self.work.div_ceil(bytes.max(Work::LIGHT.left() / WORK_PER_BYTE)));
    }

    /// `SCRIPT LOAD`: compiles a script, and adds it to the node's cache.
    pub fn load(&mut self, source: &[u8]) -> Result<Digest, Failure> {
        self.add(source, Origin::Load)
    }

    /// Finds or compiles the script of `invocation`.
    pub fn prepare(&mut self, form: Form, invocation: &Invocation) -> Result<Prepared, Failure> {
        let unknown = || Failure::Error(NO_SCRIPT.into());
        let digest = match form.by_digest {
            true => {
                Digest::parse(invocation.script).filter(|&it| self.scripts.touch(it).is_some()).ok_or_else(unknown)?
            }
            false => self.add(invocation.script, Origin::Eval)?,
        };
        let (header, chunk) = match self.engine().compiled.get(&digest) {
            Some(&compiled) => compiled,
            None => self.compile(digest, &self.scripts.source(invocation.script).ok_or_else(unknown)?)?,
        };
        if header.no_cluster {
            return Err(Failure::Error("ERR Can not run script on cluster, 'no-cluster' flag is set.".into()));
        }
        Ok(Prepared { chunk, may_write: !header.no_writes && !form.read_only })
    }

    /// Runs a script, within the work that is left to its transaction. Writes its reply to `out`, unless it fails.
    pub fn run(
        &mut self,
        script: Prepared,
        invocation: &Invocation,
        host: &dyn Host,
        keys: Option<Keys>,
        out: &mut Writer,
    ) -> Result<(), Failure> {
        let (start, scripts, may_write) = (out.len(), self.scripts, script.may_write);
        let limit = self.limit(keys.as_ref().map_or(self.work, |keys| keys.transaction.work_left().left()));
        let mut commands = Commands { host, scripts, keys, may_write, has_written: false, out, wanted_slot: None };
        let (outcome, left) = self.engine().interpreter.within(limit, |stack| {
            library::begin_script();
            set_strings(stack, "KEYS", invocation.keys)?;
            set_strings(stack, "ARGV", invocation.arguments)?;
            match stack.run(script.chunk, &mut commands)? {
                Ok(()) => replies::write_result(stack.value(1), commands.out),
                Err(line) => Ok(Err(describe_error(stack.value(1), line)?)),
            }
        });
        // Without a limit, only a full stack could fail those steps, and the depth of a reply is bounded.
        let left = if outcome.is_ok() { left } else { 0 };
        let is_over = match &mut commands.keys {
            Some(_) if left == 0 && mutant::on("runaway-script-keeps-its-writes") => true,
            Some(Keys { transaction, .. }) => {
                transaction.resume(Work::new(left), commands.out);
                transaction.is_aborted()
            }
            None => {
                self.work = left;
                left == 0 || commands.out.overflow().is_some()
            }
        };
        let note = (commands.has_written && host.reports_writes()).then_some(edkv_wire::AFTER_WRITES);
        let failure = match outcome {
            Ok(Ok(())) if !is_over => match (&commands.out.as_bytes()[start..], note) {
                ([b'-', error @ .., _, _], Some(note)) => {
                    Failure::Error(String::from_utf8_lossy(error).into_owned() + note)
                }
                _ => return Ok(()),
            },
            Ok(Err(error)) if !is_over => Failure::Error(error + note.unwrap_or_default()),
            _ => commands.wanted_slot.map_or(Failure::OverLimit, Failure::NeedsSlot),
        };
        commands.out.truncate(start);
        Err(failure)
    }

    fn add(&mut self, source: &[u8], origin: Origin) -> Result<Digest, Failure> {
        if source.len() > MAX_SCRIPT_BYTES {
            return Err(Failure::Error(format!("ERR a script may have {MAX_SCRIPT_BYTES} bytes at most")));
        }
        self.work = self.work.checked_sub(meter::SCANNED_BYTE * source.len()).ok_or(Failure::OverLimit)?;
        let digest = Digest::of(source);
        if !self.engine().compiled.contains_key(&digest) {
            self.compile(digest, source)?;
        }
        self.scripts.insert(digest, source, origin);
        Ok(digest)
    }

    fn compile(&mut self, digest: Digest, source: &[u8]) -> Result<(Header, Chunk), Failure> {
        let ((header, code), limit) = (Header::split(source).map_err(Failure::Error)?, self.limit(self.work));
        let outcome;
        (outcome, self.work) = self.engine().interpreter.within(limit, |stack| stack.compile_chunk(code));
        match outcome {
            Ok(chunk) => Ok(*self.engine().compiled.entry(digest).or_insert((header, chunk))),
            Err(Fault::Message(why)) => {
                Err(Failure::Error(format!("ERR Error compiling script (new function): {why}")))
            }
            Err(_) => Err(Failure::OverLimit),
        }
    }

    fn limit(&self, work: usize) -> meter::Limit {
        meter::Limit {
            work,
            work_per_byte: self.work_per_byte,
            clocks: self.scripts.clocks,
            is_final: self.is_last_try,
        }
    }

    fn engine(&mut self) -> &mut Engine {
        self.engine.get_or_insert_with(|| {
            let new = || Box::new(Engine { interpreter: library::new_interpreter(), compiled: Default::default() });
            let mut engine = IDLE.take().unwrap_or_else(new);
            // Large garbage makes the meter look at the clock more often. That must not fail another client's script.
            if self.is_last_try {
                engine.interpreter.collect_garbage();
            }
            engine
        })
    }
}

impl Drop for Runner<'_> {
    fn drop(&mut self) {
        let Some(mut engine) = self.engine.take().filter(|_| !std::thread::panicking()) else { return };
        if engine.interpreter.has_much_garbage() {
            engine.interpreter.collect_garbage();
        }
        if engine.interpreter.live_bytes() <= MAX_COMPILED_BYTES {
            IDLE.set(Some(engine));
        }
    }
}

fn set_strings(stack: &mut Stack, global: &str, strings: &[&[u8]]) -> vm::Result {
    let table = stack.push_table(strings.len())?;
    for (index, string) in (1..).zip(strings) {
        stack.push_bytes(string)?;
        stack.set_element(table, index);
    }
    stack.set_global(global)
}

/// The reply for an error that no `pcall` has caught.
fn describe_error(error: Value, line: Option<u32>) -> vm::Result<String> {
    let text = match error {
        Value::Table(table) => match table.with_field("err", |text| Ok(text.as_text()))? {
            Some(text) => replies::line_of(&text),
            None => "ERR unknown error".into(),
        },
        Value::Boolean(value) => format!("ERR {value}"),
        other => format!("ERR {}", other.as_text().map_or(other.type_name().into(), |text| replies::line_of(&text))),
    };
    Ok(text + &line.map(|line| format!(" script: on @user_script:{line}.")).unwrap_or_default())
}
