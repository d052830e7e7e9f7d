//! Tests that need a right or a feature of the kernel that a machine may lack.

use std::io::{self, Write};
use std::{env, fs, thread};

use anyhow::{Result, ensure};
use edkv_lab::{Cluster, NoWire, Options, Wire};

use super::{EDKV, start};

/// Says that a test did not run, and tells xtask. The test harness does not capture this way of printing.
pub(crate) fn report_skipped(test: &str, why: &str) -> Result<()> {
    ensure!(env::var_os("EDKV_TEST_NO_SKIP").is_none(), "EDKV_TEST_NO_SKIP is set, and {why}");
    let line = format!("{test}: {}\n", why.trim());
    if let Some(list) = env::var_os("EDKV_TEST_SKIPPED") {
        fs::File::options().create(true).append(true).open(list)?.write_all(line.as_bytes())?;
    }
    Ok(write!(io::stderr(), "\nSKIPPED {line}")?)
}

/// Starts a cluster whose nodes exchange real packets under Reno, which every Linux has. Returns `None`, and reports the test as
/// skipped, if this machine does not allow that.
pub(crate) fn start_on_wire(options: Options) -> Result<Option<Cluster>> {
    let wire = Some(Wire { congestion_control: Some("reno".to_owned()), ..Wire::new(EDKV) });
    match start(Options { wire, ..options }) {
        Err(why) if why.is::<NoWire>() => {
            report_skipped(thread::current().name().unwrap_or("a test"), &why.to_string()).map(|()| None)
        }
        started => started.map(Some),
    }
}
