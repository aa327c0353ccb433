//! The hosts that have been met behind addresses with [proofs](crate::proofs), each with the time before which those proofs do not
//! hold against it.
//!
//! Taking back one connection's proof would not do. Proofs from calls that a new agent missed can come after its first join, from
//! any worker, and its other connections may have had no call since. A time covers those too, in whatever order workers hear of it.

use reqpath_records::{Instance, Name, SECOND_NS};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::routes::RouteKey;

/// A new view is told those of this long. A worker that was away for longer forgets its proofs.
const RECENT_NS: i64 = 180 * SECOND_NS;

/// Who had the other side of a call on a route.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Meeting {
    pub key: RouteKey,
    pub other: Instance,
    /// The other side has another address than the route's.
    pub translated: bool,
    /// And it saw another address for this side.
    pub hidden: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Retraction {
    pub meeting: Meeting,
    /// When a worker found it. Any call that was judged without it began earlier.
    pub time_ns: i64,
    /// Otherwise the meeting is only likely, and its route learns nothing from it.
    pub is_joined: bool,
}

impl Retraction {
    fn host(&self) -> Name {
        self.meeting.other.host()
    }

    fn is_recent(&self, now_ns: i64) -> bool {
        self.time_ns.saturating_add(RECENT_NS) > now_ns
    }
}

#[derive(Clone, Default)]
pub(crate) struct Retractions {
    /// The latest for each host, in order of time.
    by_route: FxHashMap<RouteKey, Vec<Retraction>>,
    /// What the other workers have yet to hear.
    pub news: Vec<Retraction>,
}

impl Retractions {
    /// The hosts against which a proof of that time does not hold.
    pub fn hosts_since(&self, key: &RouteKey, proven_ns: i64) -> impl Iterator<Item = Name> + use<'_> {
        let latest_first = self.by_route.get(key).into_iter().flatten().rev();
        latest_first.take_while(move |it| it.time_ns >= proven_ns).map(Retraction::host)
    }

    pub fn has_joined(&self, key: &RouteKey, host: Name) -> bool {
        self.by_route.get(key).into_iter().flatten().any(|it| it.host() == host && it.is_joined)
    }

    /// Returns whether it is news.
    pub fn note(&mut self, mut retraction: Retraction) -> bool {
        let of_route = self.by_route.entry(retraction.meeting.key).or_default();
        if let Some(index) = of_route.iter().position(|it| it.host() == retraction.host()) {
            let known = of_route[index];
            if known.time_ns >= retraction.time_ns && (known.is_joined || !retraction.is_joined) {
                return false;
            }
            let time_ns = of_route.remove(index).time_ns.max(retraction.time_ns);
            retraction = Retraction { time_ns, ..if retraction.is_joined { retraction } else { known } };
        }
        of_route.insert(of_route.partition_point(|it| it.time_ns <= retraction.time_ns), retraction);
        true
    }

    pub fn retract(&mut self, retraction: Retraction) {
        if self.note(retraction) {
            self.news.push(retraction);
        }
    }

    /// On all their routes, since a proof does not say which is its own.
    pub fn retract_again(&mut self, hosts: &FxHashSet<Name>, time_ns: i64) {
        if !hosts.is_empty() {
            let theirs = self.by_route.values().flatten().filter(|it| hosts.contains(&it.host()));
            Vec::from_iter(theirs.copied()).into_iter().for_each(|it| self.retract(Retraction { time_ns, ..it }));
        }
    }

    /// A worker may have been away, and one that is lost may have told only some.
    pub fn tell_again(&mut self, now_ns: i64) {
        self.news = self.by_route.values().flatten().filter(|it| it.is_recent(now_ns)).copied().collect();
    }

    pub fn tidy(&mut self, time_ns: i64, is_still_there: impl Fn(&RouteKey, Name) -> bool) {
        self.by_route.retain(|key, of_route| {
            of_route.retain(|it| it.is_recent(time_ns) || is_still_there(key, it.host()));
            !of_route.is_empty()
        });
    }
}
