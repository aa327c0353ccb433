//! Gives long ways BBR. Linux's default takes each lost packet for congestion, so at 80 ms and a loss of 1% a connection
//! carries 0.2 MB/s. Short ways keep the system's choice, since BBR paces its packets with timers.

use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::Once;
use std::time::{Duration, Instant};

use socket2::SockRef;

/// From here on, a loss of 1% holds the default under 3 MB/s.
pub(super) const FAR: Duration = Duration::from_millis(5);
/// A route can change.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Congestion {
    /// `None` once the connection has BBR.
    review_at: Option<Instant>,
}

impl Congestion {
    pub fn new() -> Self {
        Congestion { review_at: Some(Instant::now()) }
    }

    pub fn review(&mut self, socket: BorrowedFd) {
        if self.review_at.is_none_or(|at| Instant::now() < at) {
            return;
        }
        let (round_trip, resent_packets) = observe(socket);
        self.review_at = Some(Instant::now() + REVIEW_INTERVAL);
        match (round_trip >= FAR).then(|| SockRef::from(&socket).set_tcp_congestion(b"bbr")) {
            Some(Ok(())) => self.review_at = None,
            Some(Err(cause)) if resent_packets > 100 => {
                static WARNING: Once = Once::new();
                WARNING.call_once(|| {
                    tracing::warn!(%cause, "packets to a far node are lost, and BBR is missing: run `modprobe tcp_bbr`")
                });
            }
            _ => {}
        }
    }
}

#[expect(unsafe_code, reason = "no safe crate offers this option")]
fn observe(socket: BorrowedFd) -> (Duration, u32) {
    // SAFETY: the struct holds only numbers, and the kernel writes at most the given length of it.
    let info = unsafe {
        let (mut info, mut bytes) = (std::mem::zeroed::<libc::tcp_info>(), size_of::<libc::tcp_info>() as u32);
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut bytes);
        info
    };
    (Duration::from_micros(info.tcpi_rtt.into()), info.tcpi_total_retrans)
}
