//! `CLIENT TRACKING` and its companions, by which a client learns when to drop a key from its own cache.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use ed_raft::Time;
use edkv_core::replica::{Action, Step};
use edkv_push::{Inbox, Invalidations, Tracker, Tracking};
use edkv_store::Spec;
use edkv_wire::resp::{Protocol, Writer};
use edkv_wire::slot;

use crate::dispatch::Handler;
use crate::{Args, Call, Command, Flags, KeyAccess, Node, Permissions, Result, bad_input, number, quoted};

/// What a prefix takes here and in the node's table, besides two copies of its bytes.
const BYTES_PER_PREFIX: usize = 160;
/// The most prefixes of one connection.
const MAX_PREFIXES: usize = 1024;

/// The rows that the host adds to its subcommands of `CLIENT`.
pub fn tracking_rows<N: Node>() -> [Command<N>; 4] {
    [
        Command::new("client caching", 3, Flags::NONE, choose),
        Command::new("client getredir", 2, Flags::NONE, show_redirection),
        Command::new("client tracking", -3, Flags::NONE, switch),
        Command::new("client trackinginfo", 2, Flags::NONE, describe),
    ]
}

/// A connection's tracking, while it is on.
pub(super) struct Caching {
    tracker: Arc<Tracker>,
    mode: Mode,
    skips_own_writes: bool,
    prefixes: BTreeSet<Box<[u8]>>,
    prefix_bytes: usize,
    redirection: Option<Redirection>,
    /// Whether `CLIENT CACHING` has made an exception of the next command.
    is_exception: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Reads,
    OptIn,
    OptOut,
    Broadcast,
}

/// The connection that gets the invalidations instead.
struct Redirection {
    id: u64,
    inbox: Arc<Inbox>,
    is_to_self: bool,
    is_broken: bool,
}

/// Tells the node's table of the commands that one request runs.
#[derive(Clone)]
pub(crate) struct Observer {
    tracker: Arc<Tracker>,
    notes_reads: bool,
    skips_own_writes: bool,
}

impl Observer {
    pub(crate) fn of<N: Node>(call: &Call<N>) -> Option<Self> {
        let caching @ &Caching { ref tracker, skips_own_writes, .. } = call.pushes.caching.as_deref()?;
        Some(Self { tracker: tracker.clone(), notes_reads: caching.notes_reads(), skips_own_writes })
    }

    /// Call before the command runs. The shard may be locked.
    pub(crate) fn note(&self, node: &impl Node, spec: &Spec, args: Args) {
        for key in spec.keys(args) {
            match spec.writes {
                true if self.skips_own_writes => self.tracker.note_own_write(key),
                // A sort's patterns read keys that it does not name, so no later invalidation would reach its reply.
                false
                    if self.notes_reads && spec.name == "sort_ro" && args[2..].iter().any(|it| it.contains(&b'*')) =>
                {
                    self.tracker.invalidate(key)
                }
                false if self.notes_reads => {
                    node.hub().tracking.note_read(&self.tracker, node.shard_of(slot(key)), key)
                }
                _ => {}
            }
        }
    }
}

impl Caching {
    /// Whether the keys that the running command reads are tracked.
    pub(super) fn notes_reads(&self) -> bool {
        match self.mode {
            Mode::Reads | Mode::OptOut => !self.is_exception,
            Mode::OptIn => self.is_exception,
            Mode::Broadcast => false,
        }
    }

    pub(super) fn memory(&self) -> usize {
        self.prefix_bytes
    }

    pub(super) fn end(&self, tracking: &Tracking) {
        tracking.end(&self.tracker, self.prefixes.iter().map(|prefix| &**prefix));
    }
}

/// Call after each request, even a rejected one. The request has used up a `CLIENT CACHING`, unless it is part of a
/// transaction, or is a `CLIENT` command.
pub(super) fn end_exception<N: Node>(call: &mut Call<N>) {
    let lasts = call.command.is_some_and(|command| command.name == "client" || call.transaction.is_open());
    call.pushes.caching.iter_mut().for_each(|caching| caching.is_exception &= lasts);
}

/// Call before the requests of a connection that [tracks](Call::is_tracking). Writes the invalidations for every write that any
/// node had acknowledged when they arrived.
pub(crate) fn catch_up<N: Node>(call: &mut Call<N>) {
    for shard in call.node.hub().leases.due(call.now.time - Time::ZERO) {
        call.node.lock(shard).into_iter().for_each(|mut shard| shard.check_lease_for_caches(call.now));
    }
    super::exchange(call);
}

/// Runs one request that its user may send, and tracks the keys that it reads.
pub(crate) fn around<N: Node>(
    call: &mut Call<N>,
    command: &Command<N>,
    args: Args,
    run: impl FnOnce(&mut Call<N>) -> Result,
) -> Result {
    if command.name == "exec" {
        opt_in_early(call);
    }
    let Some(observer) = Observer::of(call) else { return run(call) };
    let first_key = if let Handler::Data(data) = command.handler { data.spec.keys(args).next() } else { None };
    let routed = first_key.map(slot).or(call.transaction.slot()).map(|slot| (slot, call.node.shard_of(slot)));
    match command.handler {
        Handler::Data(data) if !call.transaction.is_open() => observer.note(call.node, data.spec, args),
        _ if command.name == "exec" && !call.transaction.has_failed() => {
            for step in call.transaction.steps().iter() {
                if let Action::Run(data) = step.action {
                    observer.note(call.node, data.spec, &step.args());
                }
            }
        }
        _ => {}
    }
    let result = run(call);
    // A split has come in between, so the keys may have been noted under another shard than the one that was read.
    if routed.is_some_and(|(slot, shard)| call.node.shard_of(slot) != shard) {
        call.pushes.inbox.invalidate_all();
    }
    if observer.skips_own_writes {
        call.node.hub().tracking.end_own_writes();
    }
    result
}

/// Applies a queued `CLIENT CACHING YES` to its whole transaction. That step itself runs only after the reads.
fn opt_in_early<N: Node>(call: &mut Call<N>) {
    let opts_in = |step: Step| {
        matches!(step.action, Action::Skip)
            && step.args().iter().map(|it| it.to_ascii_lowercase()).eq(["client", "caching", "yes"].map(str::as_bytes))
    };
    if let Some(caching) = call.pushes.caching.as_mut().filter(|it| it.mode == Mode::OptIn) {
        caching.is_exception |= call.transaction.steps().iter().any(opts_in);
    }
}

/// Writes the connection's own `invalidations` to `out`, or redirects them.
pub(super) fn pass_on(
    permissions: &Permissions,
    caching: &mut Caching,
    mut invalidations: Invalidations,
    is_subscriber: bool,
    out: &mut Writer,
) {
    let (Invalidations { keys, is_total, .. }, is_broadcast) = (&mut invalidations, caching.mode == Mode::Broadcast);
    if is_broadcast {
        keys.retain(|key| permissions.allows_key(key, KeyAccess::Read));
        keys.dedup();
    } else if !keys.iter().all(|key| permissions.allows_key(key, KeyAccess::Read)) {
        // The client read the key before it lost the right to.
        (*keys, *is_total) = (Vec::new(), true);
    }
    if keys.is_empty() && !*is_total {
        return;
    }
    match caching.redirection.as_mut().filter(|it| !it.is_to_self) {
        Some(Redirection { id, inbox, is_broken, .. }) if inbox.is_closed() => {
            *is_broken = true;
            if out.protocol() == Protocol::Resp3 {
                out.push(2);
                out.bulk("tracking-redir-broken");
                out.int(*id as i64);
            }
        }
        Some(Redirection { inbox, .. }) => caching.tracker.redirect(&invalidations, inbox),
        None => write_all(&invalidations, is_broadcast, is_subscriber, out),
    }
}

/// Writes one push for all of `invalidations` if they go `together`, and else one for each key.
pub(super) fn write_all(invalidations: &Invalidations, together: bool, is_subscriber: bool, out: &mut Writer) {
    match invalidations {
        _ if out.protocol() == Protocol::Resp2 && !is_subscriber => {}
        Invalidations { keys, is_total, .. } if *is_total || together => write_invalidation(keys, out),
        Invalidations { keys, .. } => keys.chunks(1).for_each(|key| write_invalidation(key, out)),
    }
}

/// No key at all stands for every key.
fn write_invalidation(keys: &[Arc<[u8]>], out: &mut Writer) {
    let words: &[&str] =
        if out.protocol() == Protocol::Resp3 { &["invalidate"] } else { &["message", "__redis__:invalidate"] };
    out.push(words.len() + 1);
    words.iter().for_each(|word| out.bulk(word));
    if keys.is_empty() {
        out.nil()
    } else {
        out.array(keys.len())
    }
    keys.iter().for_each(|key| out.bulk(key));
}

#[derive(Default)]
struct Options<'a> {
    redirection: Option<Redirection>,
    prefixes: Vec<&'a [u8]>,
    is_broadcast: bool,
    opts_in: bool,
    opts_out: bool,
    skips_own_writes: bool,
}

impl<'a> Options<'a> {
    fn parse<N: Node>(call: &Call<N>, mut words: Args<'a>) -> Result<Self> {
        let mut options = Self::default();
        while let Some(word) = words.split_off_first() {
            match (&word.to_ascii_lowercase()[..], words) {
                (b"redirect", [_, ..]) if options.redirection.is_some() => {
                    return Err(bad_input("A client can only redirect to a single other client"));
                }
                (b"redirect", [id, rest @ ..]) => {
                    let (id, missing) = (number(id)?, "The client ID you want redirect to does not exist");
                    let inbox = call.node.inbox_of(id).ok_or_else(|| bad_input(missing))?;
                    let is_to_self = Arc::ptr_eq(&inbox, &call.pushes.inbox);
                    (options.redirection, words) =
                        (Some(Redirection { id, inbox, is_to_self, is_broken: false }), rest);
                }
                (b"prefix", [prefix, rest @ ..]) => {
                    options.prefixes.push(prefix);
                    words = rest;
                }
                (b"bcast", _) => options.is_broadcast = true,
                (b"optin", _) => options.opts_in = true,
                (b"optout", _) => options.opts_out = true,
                (b"noloop", _) => options.skips_own_writes = true,
                _ => return Err(bad_input("syntax error")),
            }
        }
        Ok(options)
    }

    /// The mode that the options ask for, of a connection whose tracking is in the mode `before`.
    fn mode(&self, before: Option<Mode>) -> Result<Mode> {
        let switching = |what| {
            format!(
                "You can't switch {what} before disabling tracking for this client, and then re-enabling it with a \
                 different mode."
            )
        };
        let problem = match (self.is_broadcast, self.opts_in, self.opts_out, before) {
            (false, ..) if !self.prefixes.is_empty() => "PREFIX option requires BCAST mode to be enabled".into(),
            (wanted, _, _, Some(mode)) if wanted != (mode == Mode::Broadcast) => switching("BCAST mode on/off"),
            (true, false, false, _) => return Ok(Mode::Broadcast),
            (true, ..) => "OPTIN and OPTOUT are not compatible with BCAST".into(),
            (_, true, true, _) => "You can't specify both OPTIN mode and OPTOUT mode".into(),
            (_, true, _, Some(Mode::OptOut)) | (_, _, true, Some(Mode::OptIn)) => switching("OPTIN/OPTOUT mode"),
            (_, true, ..) => return Ok(Mode::OptIn),
            (_, _, true, _) => return Ok(Mode::OptOut),
            _ => return Ok(Mode::Reads),
        };
        Err(bad_input(problem))
    }

    /// Refuses a prefix that begins with another, since a key would then be invalidated twice.
    fn check_prefixes(&self, known: &BTreeSet<Box<[u8]>>) -> Result {
        if known.len() + self.prefixes.len() > MAX_PREFIXES {
            return Err(bad_input(format!("a connection may track {MAX_PREFIXES} prefixes at most")));
        }
        for (position, &prefix) in self.prefixes.iter().enumerate() {
            let overlaps = |other: &&[u8]| other.starts_with(prefix) || prefix.starts_with(other);
            let below = known.range::<[u8], _>((Unbounded, Excluded(prefix))).next_back();
            let above = known.range::<[u8], _>((Included(prefix), Unbounded)).next();
            let existing = below.into_iter().chain(above).map(|it| &**it).find(overlaps).map(|it| ("an existing", it));
            let given =
                || self.prefixes[position + 1..].iter().copied().find(overlaps).map(|it| ("another provided", it));
            if let Some((which, other)) = existing.or_else(given) {
                let (prefix, other) = (quoted(prefix), quoted(other));
                return Err(bad_input(format!(
                    "Prefix '{prefix}' overlaps with {which} prefix '{other}'. Prefixes for a single client must not \
                     overlap."
                )));
            }
        }
        Ok(())
    }
}

/// `CLIENT TRACKING ON|OFF [REDIRECT id] [PREFIX prefix ...] [BCAST] [OPTIN] [OPTOUT] [NOLOOP]`
fn switch<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let options = Options::parse(call, &args[3..])?;
    match &args[2].to_ascii_lowercase()[..] {
        b"on" => switch_on(call, options)?,
        b"off" => call.pushes.caching.take().into_iter().for_each(|caching| caching.end(&call.node.hub().tracking)),
        _ => return Err(bad_input("syntax error")),
    }
    call.report_pushes();
    call.ok()
}

fn switch_on<N: Node>(call: &mut Call<N>, mut options: Options) -> Result {
    let is_on_replica = call.is_on_replica();
    let (is_in_exec, tracking, pushes) = (call.is_in_exec(), &call.node.hub().tracking, &mut *call.pushes);
    let mode = options.mode(pushes.caching.as_ref().map(|it| it.mode))?;
    // A follower sends no invalidations. Any other mode needs none here, since each read that it tracks is redirected.
    if mode == Mode::Broadcast && is_on_replica {
        return Err(bad_input("a replica address broadcasts no invalidations; track the masters"));
    }
    options.check_prefixes(pushes.caching.as_ref().map_or(&BTreeSet::new(), |it| &it.prefixes))?;
    options.prefixes.extend((options.is_broadcast && options.prefixes.is_empty()).then_some(&[][..]));
    pushes.is_used = true;
    // The transaction's reads have run before this step, and nobody has noted them.
    if call.transaction.has_keys() && is_in_exec {
        pushes.inbox.invalidate_all();
    }
    let caching = pushes.caching.get_or_insert_with(|| {
        let tracker = tracking.begin(&pushes.inbox, options.is_broadcast);
        let (skips_own_writes, prefixes, prefix_bytes, redirection, is_exception) = Default::default();
        Box::new(Caching { tracker, mode, skips_own_writes, prefixes, prefix_bytes, redirection, is_exception })
    });
    caching.is_exception &= caching.mode == mode;
    (caching.mode, caching.skips_own_writes, caching.redirection) =
        (mode, options.skips_own_writes, options.redirection);
    for prefix in options.prefixes {
        if caching.prefixes.insert(prefix.into()) {
            caching.prefix_bytes += BYTES_PER_PREFIX + 2 * prefix.len();
            tracking.add_prefix(&caching.tracker, prefix);
        }
    }
    Ok(())
}

/// `CLIENT CACHING YES|NO`
fn choose<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let Some(caching) = &mut call.pushes.caching else {
        return Err(bad_input(
            "CLIENT CACHING can be called only when the client is in tracking mode with OPTIN or OPTOUT mode enabled",
        ));
    };
    match (&args[2].to_ascii_lowercase()[..], caching.mode) {
        (b"yes", Mode::OptIn) | (b"no", Mode::OptOut) => caching.is_exception = true,
        (b"yes", _) => {
            return Err(bad_input("CLIENT CACHING YES is only valid when tracking is enabled in OPTIN mode."));
        }
        (b"no", _) => {
            return Err(bad_input("CLIENT CACHING NO is only valid when tracking is enabled in OPTOUT mode."));
        }
        _ => return Err(bad_input("syntax error")),
    }
    call.ok()
}

/// -1 if tracking is off, and 0 if nothing is redirected.
fn redirected_to(caching: Option<&Caching>) -> i64 {
    caching.map_or(-1, |it| it.redirection.as_ref().map_or(0, |it| it.id as i64))
}

/// `CLIENT GETREDIR`
fn show_redirection<N: Node>(call: &mut Call<N>, _: Args) -> Result {
    call.replies.tail().int(redirected_to(call.pushes.caching.as_deref()));
    Ok(())
}

/// `CLIENT TRACKINGINFO`
fn describe<N: Node>(call: &mut Call<N>, _: Args) -> Result {
    let (caching, out) = (call.pushes.caching.as_deref(), call.replies.tail());
    let is = |test: fn(&Caching) -> bool| caching.is_some_and(test);
    let flags = [
        ("off", caching.is_none()),
        ("on", caching.is_some()),
        ("bcast", is(|it| it.mode == Mode::Broadcast)),
        ("optin", is(|it| it.mode == Mode::OptIn)),
        ("caching-yes", is(|it| it.mode == Mode::OptIn && it.is_exception)),
        ("optout", is(|it| it.mode == Mode::OptOut)),
        ("caching-no", is(|it| it.mode == Mode::OptOut && it.is_exception)),
        ("noloop", is(|it| it.skips_own_writes)),
        ("broken_redirect", is(|it| it.redirection.as_ref().is_some_and(|it| it.is_broken))),
    ];
    let flags = flags.into_iter().filter_map(|(flag, is_set)| is_set.then_some(flag));
    out.map(3);
    out.bulk("flags");
    out.set(flags.clone().count());
    flags.for_each(|flag| out.bulk(flag));
    out.bulk("redirect");
    out.int(redirected_to(caching));
    out.bulk("prefixes");
    out.array(caching.map_or(0, |it| it.prefixes.len()));
    caching.iter().flat_map(|it| &it.prefixes).for_each(|prefix| out.bulk(prefix));
    Ok(())
}
