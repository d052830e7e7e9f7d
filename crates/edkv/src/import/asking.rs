//! Asking the source one question outside a pipeline, and reading a field of its `INFO`.

use anyhow::{Context, Result, anyhow};
use edkv_client::{Connection, Reply};

pub(super) async fn ask(connection: &mut Connection, command: &[&str]) -> Result<Reply> {
    match connection.call(command).await.context("the connection failed (does it need --from-tls-ca?)")? {
        Reply::Error(error) if error.to_string().starts_with("NOAUTH") => {
            Err(anyhow!("it needs a password: give --from-password-file"))
        }
        Reply::Error(error) => Err(anyhow!("{} was answered with \"{error}\"", command.join(" "))),
        reply => Ok(reply),
    }
}

pub(super) fn field<'a>(info: &'a str, name: &str) -> Option<&'a str> {
    info.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'))
}
