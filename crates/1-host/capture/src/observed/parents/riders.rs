//! Whether requests ride along with the helpers of one that came just before them, as in a loader that collects calls,
//! or behind a worker that only some of a route's requests use.
//!
//! Then nearly every extra call of those helpers has a *rider*: a request with no helper, which was read after their own
//! and before the call. Chance gives so many only in a crowd. There, optional helpers overlap and leave some riders without a call.

use std::collections::VecDeque;

use reqpath_records::{Name, SECOND_NS, SpanId};

use super::ledger::Work;
use crate::recent::Recent;

const NAMES_KEPT: usize = 1024;
/// For one route.
const CLASSES_MAX: usize = 16;
/// One request needs as many calls as the fewest that the helpers of so many have made.
const COUNTS_KEPT: usize = 128;
const EXTRAS_MAX: usize = 256;
/// A rider has responded by this long after the call.
const PATIENCE_NS: i64 = SECOND_NS;
/// Each rider adds one. An extra call with none takes so many off, so over eight in nine must have one.
const ACQUITTAL: u8 = 8;
const SUSPICION_MIN: u8 = 16;
const SUSPICION_MAX: u8 = 48;
/// What an overlap, or a request with no call left for it, adds to its sign. Each rider takes one off both.
const OVERLAP: u8 = 32;
const UNSERVED: u8 = 16;
/// What a request with such a helper adds to theirs. Each other takes one off. Rarer helpers would not overlap anyway.
const USE: u8 = 6;
const SIGN_MIN: u8 = 32;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ride {
    Own,
    /// Optional helpers in a crowd can look the same, and timing would lose their calls.
    Unproven,
    Shared,
}

#[derive(Default)]
struct Class {
    counts: VecDeque<usize>,
    /// Those that are not judged yet, in order: when their request was read, when they were sent, and whether they have a rider.
    extras: VecDeque<(i64, i64, bool)>,
    /// The work of the last call, and when that was sent.
    latest: Option<(SpanId, i64)>,
    /// When the last two works made their first.
    begun_ns: [i64; 2],
    /// When a call was last unproven.
    unproven_ns: Option<i64>,
    suspicion: u8,
    overlaps: u8,
    unserved: u8,
    uses: u8,
}

impl Class {
    fn seat(&mut self, read_ns: i64) {
        self.uses = self.uses.saturating_sub(1);
        match self.extras.iter_mut().find(|it| !it.2 && (it.0..it.1).contains(&read_ns)) {
            Some(extra) => {
                extra.2 = true;
                [&mut self.overlaps, &mut self.unserved].into_iter().for_each(|sign| *sign = sign.saturating_sub(1));
            }
            None => self.unserved = self.unserved.saturating_add(UNSERVED),
        }
    }

    fn judge(&mut self, now_ns: i64) {
        while let Some(&(_, sent_ns, has_rider)) = self.extras.front()
            && (has_rider || now_ns - sent_ns > PATIENCE_NS || self.extras.len() >= EXTRAS_MAX)
        {
            self.extras.pop_front();
            self.suspicion = if has_rider {
                SUSPICION_MAX.min(self.suspicion + 1)
            } else {
                self.suspicion.saturating_sub(ACQUITTAL)
            };
        }
    }
}

#[derive(Default)]
pub(super) struct Riders {
    classes: Recent<Name, Class, NAMES_KEPT>,
    /// By route, the classes that its helpers have called.
    routes: Recent<Name, Vec<Name>, NAMES_KEPT>,
}

impl Riders {
    /// For a work's `nth` call of a class. Its task `goes_on` if it has made one before. An unknown `read_ns` is zero.
    pub fn call(&mut self, class: Name, work: &Work, nth: usize, goes_on: bool, [read_ns, now_ns]: [i64; 2]) -> Ride {
        let Some(class) = self.classes.get_mut(class) else { return Ride::Own };
        if class
            .latest
            .replace((work.first, now_ns))
            .is_some_and(|(other, at_ns)| other != work.first && Some(at_ns) > work.task)
        {
            class.overlaps = class.overlaps.saturating_add(OVERLAP);
        }
        if nth == 1 {
            // One that was read before two others called would have ridden along.
            if (1..class.begun_ns[0]).contains(&read_ns) {
                class.unserved = class.unserved.saturating_add(UNSERVED);
            }
            class.begun_ns = [class.begun_ns[1], now_ns];
        }
        if class.counts.iter().all(|&count| nth <= count) {
            return Ride::Own;
        }
        class.judge(now_ns);
        class.extras.push_back((read_ns, now_ns, false));
        match [class.overlaps, class.unserved].map(|sign| sign >= SIGN_MIN) {
            _ if class.suspicion < SUSPICION_MIN => Ride::Own,
            // The tasks of a fan-out call too soon to show an overlap.
            [false, true] if goes_on && class.uses >= SIGN_MIN => Ride::Shared,
            [_, true] => Ride::Own,
            [_, false] => {
                class.unproven_ns = Some(now_ns);
                Ride::Unproven
            }
        }
    }

    /// `aside` has the class of each call that the request's helpers have made. Returns whether an unproven call may be its own.
    pub fn respond(&mut self, route: Name, read_ns: i64, aside: &[Name]) -> bool {
        let mut may_have_ridden = false;
        let names = self.routes.get_or_insert_with(route, Vec::new);
        for name in aside {
            names.extend((names.len() < CLASSES_MAX && !names.contains(name)).then_some(*name));
        }
        for &name in &*names {
            let class = self.classes.get_or_insert_with(name, Class::default);
            match aside.iter().filter(|&&it| it == name).count() {
                0 => {
                    class.seat(read_ns);
                    may_have_ridden |= class.unproven_ns > Some(read_ns);
                }
                count => {
                    class.uses = class.uses.saturating_add(USE);
                    class.counts.truncate(COUNTS_KEPT - 1);
                    class.counts.push_front(count);
                }
            }
        }
        may_have_ridden
    }
}
