//! The times in which a table published nothing, by which it knows a cursor that it never gave out.
//!
//! A cluster that is restored from a backup uses sequence numbers again. It cannot tell that from an outage, but a
//! cursor that is dated within the outage must come from the history that was lost.

use reqpath_records::{SECOND_NS, TraceId};
use serde::{Deserialize, Serialize};

use crate::ExportCursor;

/// A running cluster publishes several times a second, and no restore is this quick.
const LENGTH_NS_MIN: u64 = SECOND_NS as u64;
/// Beyond this the shortest is forgotten.
const KEPT_MAX: usize = 256;

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Standstills(Vec<Standstill>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Standstill {
    pub from_ns: i64,
    pub until_ns: i64,
    /// As the table stood meanwhile.
    pub next_sequence: u64,
    pub spans_expired: u64,
    pub reached_ns: i64,
}

impl Standstill {
    fn length_ns(&self) -> u64 {
        self.until_ns.max(self.from_ns).abs_diff(self.from_ns)
    }
}

impl Standstills {
    /// To be called with each step of the table's time, be it short or backwards.
    pub fn note(&mut self, step: Standstill) {
        if step.until_ns < step.from_ns {
            // These times will come again, and then belong to this history.
            self.0.iter_mut().for_each(|earlier| earlier.until_ns = earlier.until_ns.min(step.until_ns));
        } else if step.length_ns() >= LENGTH_NS_MIN {
            self.0.push(step);
        }
        if self.0.len() > KEPT_MAX {
            let shortest = (0..self.0.len()).min_by_key(|&place| self.0[place].length_ns());
            self.0.remove(shortest.expect("there are some"));
        }
    }

    /// The cursor as it would be had it stopped where its history and this one part.
    pub fn place(&self, cursor: ExportCursor, present: Standstill) -> ExportCursor {
        let is_meanwhile = |it: &&Standstill| cursor.given_ns.is_some_and(|ns| (it.from_ns..it.until_ns).contains(&ns));
        let Some(parting) = self.0.iter().chain([&present]).rfind(is_meanwhile) else { return cursor };
        // A later table with fewer commits came of an older backup, and nothing says where that one ended.
        let had_fewer = cursor.giver.is_some_and(|giver| giver.next_sequence < parting.next_sequence);
        let shared_until =
            if had_fewer && cursor.given_ns > Some(parting.reached_ns) { 1 } else { parting.next_sequence };
        let (sequence, id) = (cursor.sequence, cursor.id).min((shared_until, TraceId(0)));
        ExportCursor { sequence, id, spans_expired: cursor.spans_expired.min(parting.spans_expired), ..cursor }
    }
}
