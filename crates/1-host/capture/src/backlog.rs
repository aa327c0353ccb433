//! Notices a client that gives up a large request which its server has stopped reading.
//!
//! The client's FIN waits behind the shut window, so only its socket shows the close. A close alone proves nothing,
//! since a client that wants no answer closes as soon as it has written. So one look must find the socket open, and the
//! next find it closed with the same bytes in it: the client wrote no more in between, and the server took none.

use crate::identity::Queue;

/// Fewer bytes shut no usual window, so ordinary calls cost no look. Linux's window begins at 64 KiB.
const WATCHED_BYTES_MIN: u32 = 16 << 10;
/// What a close may add in TLS, where it is else only a FIN. With any more data the client has not merely waited.
const TLS_PARTING_BYTES_MAX: u32 = 32;

#[derive(Default)]
pub(crate) struct Backlog {
    /// The client's, since the server last sent data.
    unanswered_bytes: u32,
    /// The socket was found empty or not at all, and the client has sent nothing since.
    is_settled: bool,
    /// The time of the last look and the bytes that it found, if the socket was open then.
    waiting: Option<(i64, u32)>,
}

impl Backlog {
    pub fn handle_data(&mut self, is_from_client: bool, bytes: u32) {
        if is_from_client {
            (self.unanswered_bytes, self.is_settled) = (self.unanswered_bytes.saturating_add(bytes), false);
            // The server has taken some, so a queue of the same length holds other bytes.
            self.waiting = None;
        } else {
            *self = Backlog::default();
        }
    }

    pub fn is_large(&self) -> bool {
        self.unanswered_bytes >= WATCHED_BYTES_MIN
    }

    pub fn wants_look(&self) -> bool {
        self.is_large() && !self.is_settled
    }

    /// If the client has given up, gives the time when it was last seen to wait.
    pub fn handle_look(&mut self, queue: Option<Queue>, is_opaque: bool, now_ns: i64) -> Option<i64> {
        let (before, queue) = (self.waiting.take(), queue.filter(|queue| queue.bytes > 0));
        self.is_settled = queue.is_none_or(|queue| !queue.is_held);
        let queue = queue?;
        if queue.is_held {
            self.waiting = Some((now_ns, queue.bytes));
            return None;
        }
        let (waited_ns, bytes) = before?;
        let parting_bytes_max = if is_opaque { TLS_PARTING_BYTES_MAX } else { 1 };
        (queue.is_stalled && queue.bytes.checked_sub(bytes)? <= parting_bytes_max).then_some(waited_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OPEN: Queue = Queue { bytes: 200_000, is_held: true, is_stalled: true };
    const CLOSED: Queue = Queue { bytes: 200_001, is_held: false, ..OPEN };

    /// At which of these looks the client last waited, if it is found to have given up.
    fn verdict(sent_bytes: u32, looks: &[Queue]) -> Option<i64> {
        let mut backlog = Backlog::default();
        backlog.handle_data(true, sent_bytes);
        let mut looks = looks.iter().zip(0..);
        looks.find_map(|(queue, time)| backlog.wants_look().then(|| backlog.handle_look(Some(*queue), true, time))?)
    }

    #[test]
    fn a_client_that_waits_behind_a_shut_window_and_closes_has_given_up() {
        assert_eq!(verdict(65_000, &[OPEN, OPEN, CLOSED]), Some(1));
        assert_eq!(verdict(65_000, &[OPEN, Queue { bytes: 200_025, ..CLOSED }]), Some(0));
    }

    #[test]
    fn one_that_writes_the_rest_and_closes_has_not() {
        assert_eq!(verdict(65_000, &[OPEN, Queue { bytes: 260_000, ..CLOSED }]), None);
        assert_eq!(verdict(65_000, &[OPEN, Queue { bytes: 150_000, ..CLOSED }]), None);
    }

    #[test]
    fn nor_has_one_whose_last_write_is_small_or_whose_server_reads_on() {
        assert_eq!(verdict(65_000, &[OPEN, Queue { bytes: 200_052, ..CLOSED }]), None);
        for (last_write, read) in [(5, 0), (0, 1000)] {
            let mut backlog = Backlog::default();
            backlog.handle_look(Some(OPEN), false, 0);
            (read > 0).then(|| backlog.handle_data(true, read));
            assert_eq!(backlog.handle_look(Some(Queue { bytes: 200_001 + last_write, ..CLOSED }), false, 1), None);
        }
    }

    /// It cannot be told from one that gives up.
    #[test]
    #[should_panic(expected = "it has failed")]
    fn known_issue_a_client_that_wants_no_answer_and_pauses_before_its_close_does_not_fail() {
        assert!(verdict(65_000, &[OPEN, CLOSED]).is_none(), "it has failed");
    }

    #[test]
    fn bytes_that_are_on_their_way_prove_nothing() {
        assert_eq!(verdict(65_000, &[OPEN, Queue { is_stalled: false, ..CLOSED }]), None);
    }

    #[test]
    fn small_answered_and_delivered_requests_cost_no_more_looks() {
        let mut backlog = Backlog::default();
        backlog.handle_data(true, 10_000);
        backlog.handle_data(false, 40);
        backlog.handle_data(true, 10_000);
        assert!(!backlog.wants_look());
        backlog.handle_data(true, 10_000);
        assert!(backlog.wants_look());
        backlog.handle_look(Some(Queue { bytes: 0, ..OPEN }), true, 0);
        assert!(!backlog.wants_look());
    }

    /// It cannot be told from a client that wants no answer.
    #[test]
    #[should_panic(expected = "it takes the late answer")]
    fn known_issue_a_client_that_gives_up_a_large_request_before_the_first_look_is_missed() {
        assert!(verdict(65_000, &[CLOSED]).is_some(), "it takes the late answer");
    }
}
