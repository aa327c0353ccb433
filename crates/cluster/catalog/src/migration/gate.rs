//! Gives each entry of the log to the migration or to the live state, never to both.
//!
//! It cannot be done to a node's disk before the start, since only a later election tells how much of the old log's tail
//! was committed.

use reqpath_consensus::Applied;
use reqpath_platform::tagged::Unreadable;
use reqpath_records::FINAL_WITHIN_NS;

use super::{Released, first_form};
use crate::{Command, Rejection, Reply, State};

impl reqpath_consensus::State for State {
    type Command = Command;
    type Reply = Result<Reply, Rejection>;
    const LEVEL: u32 = crate::LEVEL;
    /// A trace waits for three commits, each half of this on average.
    const ENTRY_SPACING: std::time::Duration = std::time::Duration::from_millis(20);

    fn apply(&mut self, at: Applied, command: Command) -> Self::Reply {
        if !self.has_moved_on {
            if let Command::Released(command) = command {
                self.replay(at, |released, state| released.apply(state, at, command));
                return Ok(Reply::Done);
            }
            self.move_on();
        }
        self.obey(at, command)
    }

    fn before_clocks_change(&mut self, at: Applied) {
        if self.has_moved_on {
            return self.note_clocks_change(at);
        }
        self.segments.publish(at.index, at.wall_ns());
        self.replay(at, |released, state| released.renew_view(state.now));
    }

    fn after_unmeasured_outage(&mut self, at: Applied) {
        if self.has_moved_on {
            return self.note_unmeasured_outage(at);
        }
        self.withheld.take_from(&mut self.segments, self.now.time_ns + FINAL_WITHIN_NS, at.ahead_ns);
        self.replay(at, |released, state| released.doubt_all(state.now));
    }

    /// Only the nodes that were given up may have heard of a withdrawal.
    fn after_override(&mut self) {
        if self.settings.has_sixth_level() {
            self.settings.tokens.clear();
        }
    }

    fn check_release(&self) -> Result<(), Unreadable> {
        self.settings.check_level()
    }

    fn read_first_form_command(bytes: &[u8]) -> Result<Command, Unreadable> {
        first_form::read_command(bytes)
    }

    fn read_first_form(bytes: &[u8]) -> Result<(Self, i64), Unreadable> {
        first_form::read_state(bytes)
    }
}

impl State {
    /// False until the first command of this release, before which the hosts of an upgraded cluster are not listed.
    pub fn has_moved_on(&self) -> bool {
        self.has_moved_on
    }

    /// No command of any release has been applied.
    pub(crate) fn is_new(&self) -> bool {
        !self.has_moved_on && self.released.is_none()
    }

    fn replay(&mut self, at: Applied, change: impl FnOnce(&mut Released, &mut State)) {
        self.now.advance_to(at.time_ns);
        self.blobs.advance_to(self.now.uptime_ns);
        let mut released = self.released.take().unwrap_or_default();
        change(&mut released, self);
        self.released = Some(released);
    }

    /// Copies what is not about linking. A replica may have begun from any snapshot of the first release, so whatever
    /// else its log has left here is dropped.
    fn move_on(&mut self) {
        (self.roster, self.host_partitions, self.hosts, self.ingest_log) = Default::default();
        self.has_moved_on = true;
        let Some(released) = &self.released else { return };
        for (&id, old) in released.roster.nodes() {
            let node = self.roster.add(id);
            (node.address, node.url, node.draining) = (old.address.clone(), old.url.clone(), old.draining);
            (node.cores, node.last_heartbeat_ns) = (old.cores, i64::MIN / 2);
        }
        for (name, old) in released.hosts.iter() {
            let host = self.hosts.add(name);
            (host.expired, host.is_doubted) = (old.account.expired, released.doubts.end(name).is_none());
        }
        self.roster.linked_ns = released.roster.linked_ns();
        (self.hosts.resumed_ns, self.hosts.forgotten) = (released.doubts.resumed_ns, released.hosts.forgotten.clone());
    }
}
