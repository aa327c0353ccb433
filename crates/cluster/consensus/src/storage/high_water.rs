//! Lets a restarted process prove that its disk is no old copy, as long as its machine stayed up.
//!
//! After each write to the log, and before anyone is told of it, the node notes the log's vote and end in the machine's
//! memory. Rolling a disk back does not reach that. A disk that is as far as the mark has kept every promise.

use reqpath_platform::Machine;
use serde::{Deserialize, Serialize};

use super::Contents;
use crate::types::{Identity, LogId, Vote, encode};

/// Outlasts a service manager's longest pause. Given more time, the disk might have run on another machine and
/// come back as an old copy.
const VALID_FOR_NS: i64 = 330_000_000_000;

#[derive(Serialize, Deserialize)]
pub(super) struct HighWater {
    identity: Identity,
    vote: Option<Vote>,
    last: Option<LogId>,
}

impl HighWater {
    pub fn of(log: &Contents) -> Option<Self> {
        Some(HighWater { identity: log.identity?, vote: log.vote, last: log.last() })
    }

    pub fn note(&self, machine: &dyn Machine) {
        if let Some(now) = machine.uptime() {
            machine.remember(self.identity.ticket, &encode(&(now.boot, now.ns, self)));
        }
    }

    /// A mark that proves nothing is erased, since the node will now make promises that it does not cover.
    pub fn reaches_mark(&self, machine: &dyn Machine) -> bool {
        let mark = self.mark(machine);
        let reaches = mark.as_ref().is_some_and(|mark| self.vote >= mark.vote && self.last >= mark.last);
        if mark.is_some() && !reaches {
            tracing::warn!("the data folder is older than when this node last ran");
            machine.remember(self.identity.ticket, &[]);
        }
        reaches
    }

    fn mark(&self, machine: &dyn Machine) -> Option<Self> {
        let (boot, ns, mark): (u128, i64, Self) = postcard::from_bytes(&machine.recall(self.identity.ticket)?).ok()?;
        let now = machine.uptime()?;
        (boot == now.boot && (0..VALID_FOR_NS).contains(&(now.ns - ns)) && mark.identity == self.identity)
            .then_some(mark)
    }
}
