//! What a client must do before it gets a session: the TLS handshake, and then a password.

use std::io;

use edkv_secure::Stream;
use edkv_wire::resp::{Limits, RequestParser, Writer};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::buffer::ReadBuffer;
use crate::security::Security;
use crate::session::vet;

/// Enough for `HELLO` with all its options.
const LIMITS: Limits = Limits { request_bytes: 4 << 10, args: 16, inline_bytes: 4 << 10 };
/// A stranger is hung up on after this many requests. Some clients send several before they read the first refusal.
const MAX_REQUESTS: usize = 16;

/// Returns once `input` starts with a request that has a right password. That request is left for the session to run.
pub(super) async fn challenge(security: &Security, tcp: TcpStream, input: &mut ReadBuffer) -> io::Result<Stream> {
    let mut stream = match &security.client_tls {
        Some(tls) => tls.accept(tcp).await?,
        None => tcp.into(),
    };
    if security.rights_of_strangers().data {
        return Ok(stream);
    }

    let (mut parser, mut requests) = (RequestParser::new(LIMITS), 0);
    while requests < MAX_REQUESTS {
        let mut refusal = Writer::default();
        match parser.parse(input.unread()) {
            Ok(Some(request)) => {
                match vet(security, &request.args.iter().collect::<Vec<_>>()) {
                    Ok(_) => return Ok(stream),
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
            Err(error) => {
                refusal.error(format_args!("NOAUTH Authentication required; until then, {error}"));
                requests = MAX_REQUESTS;
            }
        }
        stream.write_all(refusal.as_bytes()).await?;
        stream.flush().await?;
    }
    Err(io::ErrorKind::PermissionDenied.into())
}
