//! Takes a clock's steps back out of a file's times.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use foldhash::{HashMap, HashSet};
use reqpath_records::MILLISECOND_NS;

use super::packets::Recorded;

/// One interface's packets are never this far out of order within one recording.
const CLOCK_STEP_NS: i64 = 50 * MILLISECOND_NS;

struct Clock {
    first_ns: i64,
    latest_ns: i64,
    stepped_ns: i64,
}

impl Clock {
    fn starting(time_ns: i64) -> Self {
        Clock { first_ns: time_ns, latest_ns: time_ns, stepped_ns: 0 }
    }
}

#[derive(Default)]
pub(super) struct Clocks {
    section: u32,
    /// By interface, since a file may hold each one's packets in runs.
    clocks: HashMap<u32, Clock>,
    /// Hashes of the sources and destinations seen.
    flows: HashSet<u32>,
    pub steps: u64,
}

impl Clocks {
    /// Also gives the latest time on its interface, by which a sort keeps each interface's own order.
    pub fn correct(&mut self, packet: &mut Recorded) -> i64 {
        if std::mem::replace(&mut self.section, packet.section) != packet.section {
            self.clocks.clear();
        }
        let flow = packet.view().segment().map(|it| FixedState::default().hash_one((it.source, it.destination)));
        let goes_on = flow.is_ok_and(|flow| !self.flows.insert(flow as u32));
        let clock = self.clocks.entry(packet.interface).or_insert(Clock::starting(packet.time_ns));
        let time_ns = packet.time_ns + clock.stepped_ns;
        if clock.latest_ns - time_ns > CLOCK_STEP_NS {
            // `mergecap -a` joins recordings with no sign but this: other traffic begins when the first did.
            if !goes_on && (time_ns - clock.first_ns).abs() < (clock.latest_ns - clock.first_ns) / 4 {
                *clock = Clock::starting(packet.time_ns);
            } else {
                clock.stepped_ns += clock.latest_ns - time_ns;
                self.steps += 1;
            }
        }
        packet.time_ns += clock.stepped_ns;
        clock.latest_ns = clock.latest_ns.max(packet.time_ns);
        clock.latest_ns
    }
}
