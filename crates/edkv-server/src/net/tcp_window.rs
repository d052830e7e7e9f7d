//! Asking Linux about a TCP connection's window.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use edkv_core::bundle::Window;

/// `TCP_ESTABLISHED` of Linux's headers.
const ESTABLISHED: u8 = 1;

/// Fails if the connection has ended. What an old kernel does not report is zero.
#[expect(unsafe_code, reason = "no safe wrapper of TCP_INFO or SIOCOUTQ exists")]
pub(crate) fn window_of(socket: impl AsFd) -> io::Result<Window> {
    let socket = socket.as_fd().as_raw_fd();
    let (mut size, mut outstanding) = (size_of::<libc::tcp_info>() as libc::socklen_t, 0 as libc::c_int);
    // SAFETY: `tcp_info` has only integers, so any bytes are valid. The kernel writes at most `size` bytes to it, and one
    // `c_int` to `outstanding`.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        // In this order, an acknowledgement between the two calls counts twice, and so bytes are only kept for longer.
        if libc::ioctl(socket, libc::TIOCOUTQ, &raw mut outstanding) != 0
            || libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut size) != 0
        {
            return Err(io::Error::last_os_error());
        }
        info
    };
    if info.tcpi_state != ESTABLISHED {
        return Err(io::ErrorKind::NotConnected.into());
    }
    Ok(Window {
        packets: info.tcpi_snd_cwnd.into(),
        in_flight: (info.tcpi_unacked + info.tcpi_retrans).saturating_sub(info.tcpi_sacked + info.tcpi_lost).into(),
        packet_bytes: info.tcpi_snd_mss.into(),
        unsent: info.tcpi_notsent_bytes.into(),
        acknowledged: info.tcpi_bytes_acked,
        quiet_for: Duration::from_millis(info.tcpi_last_ack_recv.into()),
        outstanding: outstanding as u64,
        transmissions: info.tcpi_data_segs_out.into(),
        retransmissions: info.tcpi_total_retrans.into(),
        pacing_rate: info.tcpi_pacing_rate,
        round_trip: Duration::from_micros(info.tcpi_rtt.into()),
        least_round_trip: Duration::from_micros(info.tcpi_min_rtt.min(info.tcpi_rtt).into()),
    })
}

/// Whether the connection's algorithm shrinks its window now and then, to measure the round trip of an empty path.
pub(crate) fn drains_its_path(socket: impl AsFd) -> bool {
    rustix::net::sockopt::tcp_congestion(socket).is_ok_and(|name| name.starts_with("bbr"))
}
