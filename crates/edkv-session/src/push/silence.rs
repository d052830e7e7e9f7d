//! `CLIENT REPLY`, by which a client that only sends can do without replies. Pushes still come.

use crate::{Args, Call, Caller, Command, Flags, Node, Result, Stop, bad_input};

/// Which replies a connection goes without.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Silence {
    #[default]
    None,
    All,
    Next,
    /// The running command has asked for `Next`.
    ThisAndNext,
}

/// The row that the host adds to its subcommands of `CLIENT`.
pub fn reply_row<N: Node>() -> Command<N> {
    Command::new("client reply", 3, Flags::NO_MULTI, choose)
}

/// `CLIENT REPLY ON|OFF|SKIP`
fn choose<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    call.pushes.silence = match (&args[2].to_ascii_lowercase()[..], call.pushes.silence) {
        (b"on", _) => Silence::None,
        (b"off", _) | (b"skip", Silence::All) => Silence::All,
        (b"skip", _) if call.pushes.is_used => Silence::ThisAndNext,
        // This request is not running within `around`.
        (b"skip", _) => Silence::Next,
        _ => return Err(bad_input("syntax error")),
    };
    call.pushes.is_used = true;
    if call.pushes.silence == Silence::None { call.ok() } else { Ok(()) }
}

impl<N: Node> Call<'_, N> {
    /// Whether a command is running whose reply will be dropped.
    pub(crate) fn is_silent(&self) -> bool {
        self.command.is_some() && matches!(self.pushes.silence, Silence::All | Silence::Next)
    }
}

/// Runs one request, and drops its reply if the client wants none.
pub(super) fn around<N: Node>(call: &mut Call<N>, run: impl FnOnce(&mut Call<N>) -> Result) -> Result {
    let (gaps, start) = (call.replies.gaps(), call.out().len());
    let result = run(call);
    call.pushes.silence = match (call.pushes.silence, &result) {
        (Silence::None, _) | (_, Err(Stop::Suspend(_))) => return result,
        (Silence::All, _) => Silence::All,
        (Silence::Next, _) => Silence::None,
        (Silence::ThisAndNext, _) => Silence::Next,
    };
    match result {
        Err(Stop::Error(error)) => {
            call.drop_progress();
            call.caller.count_late_error(call.command_name(), &error);
        }
        _ if call.command_name().ends_with("subscribe") => {}
        _ if call.replies.gaps().end > gaps.end && call.replies.has_waits() => call.replies.silence_last_gap(),
        _ => call.out().truncate(start),
    }
    Ok(())
}
