//! Checks the systemd unit, which no test runs.

const UNIT: &str = include_str!("../../deploy/edkv.service");

/// systemd reads the start limit only from `[Unit]`.
#[test]
fn systemd_never_stops_restarting_a_node_that_fails() {
    let (unit, service) = UNIT.split_once("\n[Service]\n").expect("it has a service");
    assert!(unit.lines().any(|line| line == "StartLimitIntervalSec=0"));
    assert!(service.lines().any(|line| line == "Restart=on-failure"));
}
