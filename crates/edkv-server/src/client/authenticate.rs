//! The steps before a connection gets a session: the TLS handshake, then `AUTH` or `HELLO` with a password.

use std::io;

use edkv_secure::Stream;
use edkv_session::BRIEF_HOLD;
use edkv_wire::OPERATOR_GREETING;
use edkv_wire::resp::{Limits, RequestParser, Writer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::Instant;

use super::runner::has_hung_up;
use crate::commands::Login;
use crate::net::buffer::ReadBuffer;
use crate::net::security::Security;
use crate::observe::audit::Who;

/// Enough for `HELLO` with all its options.
const LIMITS: Limits = Limits { request_bytes: 4 << 10, args: 16, inline_bytes: 4 << 10 };
/// An unauthenticated connection is closed at its first wrong password, or after this many requests without a password.
/// Some clients pipeline several requests before they read the first `NOAUTH`.
const MAX_REQUESTS: usize = 16;

/// Returns once `input` starts with a request that has a correct password, or after TLS if no password is needed. That
/// request stays in `input` for the session to run. Also returns whether the user is an operator.
pub(crate) async fn authenticate(
    security: &Security,
    tcp: TcpStream,
    input: &mut ReadBuffer,
) -> io::Result<(Stream, bool)> {
    let mut login = Login::new(security, Who::at(tcp.peer_addr()?));
    let mut stream = match &security.client_tls {
        Some(tls) => tls.accept(tcp).await?,
        None => tcp.into(),
    };
    if login.grant.is_logged_in() {
        return Ok((stream, false));
    }

    let (mut parser, mut requests) = (RequestParser::new(LIMITS), 0);
    while requests < MAX_REQUESTS && !login.has_failed {
        let (mut refusal, since) = (Writer::default(), Instant::now());
        match parser.parse(input.unread()) {
            Ok(Some(request)) => {
                let args = Vec::from_iter(request.args.iter());
                let turn = login.await_turn(security, &args).await;
                if turn.is_ok() && login.await_trust(security, &args).await {
                    return Ok((still_wanted(stream, since)?, false));
                }
                match turn.and_then(|()| login.attempt(security, &args)) {
                    Ok(()) => return Ok((still_wanted(stream, since)?, login.is_operator())),
                    Err(error) if !request.args.is_empty() => refusal.error(error),
                    Err(_) => {}
                }
                input.consume(request.wire.len());
                requests += 1;
            }
            Ok(None) => match input.fill(&mut stream).await? {
                0 => break,
                _ => continue,
            },
            Err(_) if login.await_trust(security, &[]).await => return Ok((still_wanted(stream, since)?, false)),
            Err(error) => {
                match login.attempt(security, &[]) {
                    Err(doubt) if login.has_failed => refusal.error(doubt),
                    _ => refusal.error(format_args!("NOAUTH Authentication required; until then, {error}")),
                }
                requests = MAX_REQUESTS;
            }
        }
        stream.write_all(refusal.as_bytes()).await?;
        stream.flush().await?;
    }
    // Drain the input: closing with unread requests resets the connection, and the client may miss the error.
    stream.shutdown().await?;
    tokio::io::copy(&mut (&mut stream).take(LIMITS.request_bytes as u64), &mut tokio::io::sink()).await?;
    Err(io::ErrorKind::PermissionDenied.into())
}

/// Fails if the client has given up a request that was held `since` then. The commands behind it must not run late.
fn still_wanted(stream: Stream, since: Instant) -> io::Result<Stream> {
    if since.elapsed() >= BRIEF_HOLD && has_hung_up(stream.socket())? {
        return Err(io::ErrorKind::ConnectionAborted.into());
    }
    Ok(stream)
}

/// Whether the connection has begun with [`OPERATOR_GREETING`], alone or after one other request. Consumes no input.
pub(super) async fn greets_as_operator(stream: &mut Stream, input: &mut ReadBuffer) -> io::Result<bool> {
    while matches!(RequestParser::new(LIMITS).parse(input.unread()), Ok(None)) && input.fill(stream).await? > 0 {}
    let mut unread = input.unread();
    for _ in 0..2 {
        let mut parser = RequestParser::new(LIMITS);
        let Ok(Some(request)) = parser.parse(unread) else { break };
        if request.args.iter().eq(OPERATOR_GREETING) {
            return Ok(true);
        }
        unread = &unread[request.wire.len()..];
    }
    Ok(false)
}
