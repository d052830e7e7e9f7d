//! The few commands that a node answers before it belongs to a cluster. Passwords and TLS apply as usual.

use std::io;
use std::sync::Arc;

use edkv_core::bootstrap::{Request, Stage};
use edkv_secure::Stream;
use edkv_wire::ErrorReply;
use edkv_wire::resp::{RequestParser, Writer};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, watch};

use super::Unsealed;
use crate::client::authenticate;
use crate::commands::{Login, init_reply, init_request};
use crate::net::accept::accept_each;
use crate::net::buffer::ReadBuffer;
use crate::net::descriptors::max_clients;
use crate::net::limiter::Place;
use crate::net::security::Port;
use crate::observe::audit::{self, Topic, Who};

const READ_BYTES: usize = 16 << 10;

/// Dropping this future closes every connection, so that clients reconnect to the running node.
pub(super) async fn serve(unsealed: Arc<Unsealed>, listener: Arc<TcpListener>) {
    let permits = Arc::new(Semaphore::new(max_clients()));
    let serving = watch::Sender::new(());
    let handle = |tcp: TcpStream, place: Place| {
        let (unsealed, permits, mut serving) = (unsealed.clone(), permits.clone(), serving.subscribe());
        async move {
            let task = async {
                let mut input = ReadBuffer::new(READ_BYTES);
                tcp.set_nodelay(true)?;
                let login = Login::after_entrance(&unsealed.options.security, Who::at(tcp.peer_addr()?));
                let (stream, _) = place.run(authenticate(&unsealed.options.security, tcp, &mut input)).await?;
                let _permit = permits.try_acquire().map_err(io::Error::other)?;
                serve_connection(&unsealed, login, stream, input).await
            };
            tokio::select! { _ = task => {}, _ = serving.changed() => {} }
        }
    };
    accept_each(Port::Client, listener, handle).await;
}

async fn serve_connection(
    unsealed: &Arc<Unsealed>,
    mut login: Login,
    mut stream: Stream,
    mut input: ReadBuffer,
) -> io::Result<()> {
    let mut parser = RequestParser::default();
    while !login.has_failed {
        parser.fit_limit_to(input.unread(), |_| login.is_operator());
        let Some(request) = parser.parse(input.unread()).map_err(io::Error::other)? else {
            if input.fill(&mut stream).await? == 0 {
                break;
            }
            continue;
        };
        let (args, mut out) = (request.args.iter().collect::<Vec<_>>(), Writer::default());
        let _replying = unsealed.replying.read().await;
        let outcome = run(unsealed, &args, &mut login, &mut out).await;
        let is_sealed = outcome.unwrap_or_else(|error| {
            out.error(error);
            false
        });
        input.consume(request.wire.len());
        let sent = async { stream.write_all(out.as_bytes()).await.and(stream.flush().await) }.await;
        if is_sealed {
            unsealed.sealed.notify_one();
        }
        sent?;
    }
    Ok(())
}

/// Runs one request. Returns whether the node is now sealed.
async fn run(
    unsealed: &Arc<Unsealed>,
    args: &[&[u8]],
    login: &mut Login,
    out: &mut Writer,
) -> Result<bool, ErrorReply> {
    let Some(name) = args.first().map(|name| name.to_ascii_lowercase()) else { return Ok(false) };
    let (security, failed) = (&unsealed.options.security, |error| ErrorReply::Err(format!("{error}").into()));
    match name.as_slice() {
        b"auth" => {
            login.await_turn(security, args).await?;
            login.admit(security, &[], args)?;
            out.simple("OK");
        }
        _ if !login.still_holds(security) => {
            login.has_failed = true;
            return Err(ErrorReply::Other("NOAUTH Authentication required.".into()));
        }
        b"ping" => out.simple("PONG"),
        b"ed.init" if !login.is_operator() => {
            audit::record(Topic::Forbidden("ed.init"), login.who, "");
            return Err(ErrorReply::Other("NOPERM this command needs the password for administration".into()));
        }
        b"ed.init" => {
            let request = init_request(&unsealed.options.node, args)?;
            let is_step = !matches!(request, Request::Describe | Request::Keys { .. });
            // The line is logged within the step. Once the node is sealed, this task may be dropped before it runs again.
            let who = login.who;
            let record = move |stage: &Stage| {
                if is_step {
                    audit::record(Topic::Done("ed.init"), who, format_args!("this node is {stage}"));
                }
            };
            let stage = unsealed.handle(request, record).await;
            let stage = stage.map_err(failed).inspect_err(|_| audit::record(Topic::Failed("ed.init"), who, "ERR"))?;
            out.bulk(init_reply(stage));
            return Ok(matches!(stage, Stage::Sealed(_)));
        }
        _ => {
            let stage = unsealed.step(|newcomer, volume| newcomer.stage(volume)).await.map_err(failed)?;
            if name != b"ed.status" {
                return Err(ErrorReply::ClusterDown(unsealed.explain(stage).into()));
            }
            out.bulk(serde_json::to_string(&unsealed.status(stage)).expect("a status is plain data"));
        }
    }
    Ok(false)
}
