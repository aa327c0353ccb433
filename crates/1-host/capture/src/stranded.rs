//! Attempts to connect that wait for a silent gateway. The kernel drops those that overflow its queue, with no message.
//!
//! They get a count and no span. If the host translates their server's address they may well leave by another way and
//! succeed, and their socket can be gone before the next look.

use foldhash::HashMap;
use reqpath_records::Endpoint;

use crate::connection::UNSENT_NS_MAX;
use crate::unsent::{ATTEMPTS_MAX, Attempt};

struct Waiting {
    inode: u64,
    since_ns: i64,
    /// Its SYN has been on the wire or in an ICMP error, and so has a connection.
    has_shown: bool,
}

#[derive(Default)]
pub(crate) struct Stranded {
    /// By the client, which a virtual IP leaves as it is.
    attempts: HashMap<Endpoint, Waiting>,
    lost: u64,
}

impl Stranded {
    pub fn add(&mut self, attempt: &Attempt, has_shown: bool) {
        let has_room = self.attempts.len() < ATTEMPTS_MAX;
        if self.attempts.get(&attempt.client).map_or(has_room, |known| known.inode != attempt.inode) {
            let waiting = Waiting { inode: attempt.inode, since_ns: attempt.since_ns, has_shown };
            self.lost += u64::from(self.attempts.insert(attempt.client, waiting).is_some_and(|it| !it.has_shown));
        }
    }

    pub fn see_syn(&mut self, client: Endpoint) {
        self.attempts.get_mut(&client).into_iter().for_each(|waiting| waiting.has_shown = true);
    }

    /// How many more have not shown in the time that the kernel would have kept them.
    pub fn take_lost(&mut self, now_ns: i64) -> u64 {
        let due = self.attempts.extract_if(|_, waiting| now_ns - waiting.since_ns >= UNSENT_NS_MAX);
        std::mem::take(&mut self.lost) + due.filter(|(_, waiting)| !waiting.has_shown).count() as u64
    }
}
