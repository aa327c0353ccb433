//! Notices calls that overlap on a TLS connection whose handshake was not seen.
//!
//! Two requests look like one in two parts, and two responses like one in two parts. Either is common, but both
//! together are rare unless calls overlap, or an end always writes in parts. The turns are then passed over until they have been plain for a while.

use reqpath_records::SECOND_NS;

use crate::Role;
use crate::turns::{FULL_PACKET_BYTES, PARTS_APART_NS};

/// How many of the client's turns a second request is taken to stay unanswered, at most.
const OWED_TURNS: u8 = 4;
/// This many turns with no second request, or this much silence after a response, show that none is left over.
const PLAIN_TURNS: u8 = 16;
const SILENCE_NS: i64 = SECOND_NS;

#[derive(Default)]
pub(crate) struct Overlap {
    /// The latest record's sender, when it ended, and whether it may have ended a message.
    latest: Option<(Role, i64, bool)>,
    /// How many records the latest sender's turn has had, unless its beginning may have been missed.
    records: Option<u8>,
    /// By role, the fewest that any turn has had. So many are the parts of one message.
    fewest_records: [Option<u8>; 2],
    /// Both count down.
    owed_turns: u8,
    doubted_turns: u8,
}

impl Overlap {
    pub fn is_under_way(&self) -> bool {
        self.doubted_turns > 0
    }

    pub fn begin_record(&mut self, role: Role, bytes: u64, now_ns: i64) {
        let latest = self.latest.replace((role, now_ns, bytes < FULL_PACKET_BYTES));
        let Some((speaker, ended_ns, was_short)) = latest else {
            self.records = (role == Role::Client).then_some(1);
            return;
        };
        if speaker != role {
            let fewest = &mut self.fewest_records[speaker as usize];
            *fewest = fewest.iter().copied().chain(self.records.replace(0)).min();
        }
        self.records = self.records.map(|records| records.saturating_add(1));
        let is_extra = self.records.zip(self.fewest_records[role as usize]).is_some_and(|(now, fewest)| now > fewest);
        let is_second = is_extra && was_short && now_ns - ended_ns > PARTS_APART_NS;
        let is_after_silence = speaker == Role::Server && now_ns - ended_ns > SILENCE_NS;
        match role {
            Role::Client if is_after_silence => (self.owed_turns, self.doubted_turns) = (0, 0),
            Role::Client if is_second => self.owed_turns = OWED_TURNS,
            Role::Client if speaker == Role::Server => {
                self.owed_turns = self.owed_turns.saturating_sub(1);
                self.doubted_turns = self.doubted_turns.saturating_sub(1);
            }
            Role::Server if is_second && self.owed_turns > 0 => self.doubted_turns = PLAIN_TURNS,
            _ => {}
        }
    }

    pub fn end_record(&mut self, role: Role, now_ns: i64) {
        self.latest.iter_mut().filter(|(speaker, ..)| *speaker == role).for_each(|(_, ended_ns, _)| *ended_ns = now_ns);
    }
}
