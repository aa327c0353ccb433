//! The blind spots that this worker's hosts have declared, and what they leave of a fragment's confidence.
//!
//! An agent gives the chance that a request is affected. Where a call goes unseen only now and then, the request's own
//! calls are evidence too: one that shows as many as its kind ever makes has hardly lost any.

use reqpath_records::{BlindSpot, Blindness, Fragment, Instance, Name, REQUEST_NS_MAX, Span, Unproven};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::habits::{Habit, Habits};

/// For each process: several seconds' worth at the most that an agent declares. Older ones are merged.
const SPOTS_MAX: usize = 128;
/// "It cannot be told", which is also what a mark leaves.
const DOUBT_MAX: f32 = 0.5;
/// Less than this is worth no note, and does not show in a stored confidence.
const DOUBT_MIN: f32 = 0.001;
/// Where more requests than this may lack a call, those that are short of one would spoil the habits.
const TEACHING_CHANCE_MAX: f32 = 0.1;

#[derive(Clone, Default)]
pub(crate) struct BlindSpots(FxHashMap<Name, HostSpots>);

/// By process, oldest first.
#[derive(Clone, Default)]
pub(crate) struct HostSpots(FxHashMap<Option<Instance>, Vec<BlindSpot>>);

/// Of one fragment.
#[derive(Default)]
pub(crate) struct Exposure {
    /// The greatest of each kind.
    doubts: SmallVec<[(Blindness, f32); 2]>,
    /// It may lack a call, so it says nothing of how many its kind makes.
    pub is_untypical: bool,
}

impl Exposure {
    /// The probability that no blind spot has affected the fragment.
    pub fn chance_of_none(&self) -> f32 {
        self.doubts.iter().map(|(_, doubt)| 1.0 - doubt).product()
    }

    pub fn kinds(&self) -> impl Iterator<Item = Blindness> {
        self.doubts.iter().map(|&(kind, _)| kind)
    }

    fn add(&mut self, kind: Blindness, doubt: f32) {
        match self.doubts.iter_mut().find(|it| it.0 == kind) {
            Some((_, known)) => *known = known.max(doubt),
            None => self.doubts.extend((doubt >= DOUBT_MIN).then_some((kind, doubt))),
        }
    }
}

impl BlindSpots {
    /// A spot may be told many times.
    pub fn note(&mut self, host: Name, spots: &[BlindSpot]) {
        for &spot in spots {
            add(self.0.entry(host).or_default().0.entry(spot.instance).or_default(), spot);
        }
    }

    #[inline]
    pub fn of(&self, host: Name) -> Option<&HostSpots> {
        self.0.get(&host)
    }

    /// One for each process and kind, which covers all of those. Only requests that are still open can meet it.
    pub fn summary(&self) -> Vec<(Name, BlindSpot)> {
        let mut all = Vec::new();
        for (&host, HostSpots(by_process)) in &self.0 {
            for (spots, kind) in by_process.values().flat_map(|spots| Blindness::ALL.map(|kind| (spots, kind))) {
                let mut alike = spots.iter().copied().filter(|spot| spot.kind == kind);
                let Some(mut whole) = alike.next() else { continue };
                alike.for_each(|spot| whole.widen(spot));
                all.push((host, whole));
            }
        }
        all
    }

    /// `reported_ns` is on each host's own clock, and `None` for one that is forgotten.
    pub fn tidy(&mut self, reported_ns: impl Fn(Name) -> Option<i64>) {
        self.0.retain(|&host, HostSpots(by_process)| {
            let stale_ns = reported_ns(host).map_or(i64::MAX, |ns| ns.saturating_sub(REQUEST_NS_MAX));
            by_process.retain(|_, spots| {
                spots.retain(|spot| spot.until_ns > stale_ns);
                !spots.is_empty()
            });
            !by_process.is_empty()
        });
    }
}

fn add(spots: &mut Vec<BlindSpot>, spot: BlindSpot) {
    let goes_on = |it: &&mut BlindSpot| {
        (it.kind, it.chance) == (spot.kind, spot.chance) && it.overlaps(spot.from_ns, spot.until_ns)
    };
    match spots.iter_mut().rfind(goes_on) {
        Some(known) => known.widen(spot),
        None => spots.push(spot),
    }
    if spots.len() > SPOTS_MAX {
        let mut pairs = (1..spots.len()).flat_map(|later| (0..later).map(move |earlier| (earlier, later)));
        let (earlier, later) =
            pairs.find(|&(earlier, later)| spots[earlier].kind == spots[later].kind).unwrap_or((0, 1));
        let earlier = spots.remove(earlier);
        spots[later - 1].widen(earlier);
    }
}

impl HostSpots {
    pub fn exposure(&self, fragment: &Fragment, habits: &Habits) -> Exposure {
        let (head, mut exposure) = (fragment.head(), Exposure::default());
        let spots = [Some(head.instance), None].into_iter().filter_map(|process| self.0.get(&process)).flatten();
        for spot in spots.filter(|spot| spot.overlaps(head.start_ns, head.last_ns()) && !head.is_blind_mark()) {
            let chance = spot.chance.probability();
            let doubt = match (spot.kind, fragment) {
                (Blindness::GuessedOwner, _) => of_guess(spot, fragment, habits),
                // Every such call is unseen, so no request shows how many there are. A lone call's request may be one.
                (Blindness::UdpExchange | Blindness::UnixPeer | Blindness::Other, _) => chance,
                (_, Fragment::Request { request, calls, .. }) => {
                    let habit = habits.after(request, calls.len());
                    let is_short = habit.map_or(calls.is_empty(), |habit| habit.went_on > 0);
                    exposure.is_untypical |= request.failed() || is_short && chance > TEACHING_CHANCE_MAX;
                    of_unseen_call(chance, request, habit)
                }
                _ => 0.0,
            };
            exposure.add(spot.kind, doubt);
        }
        exposure
    }
}

/// From a chance, and the ratio by which the evidence favours it.
fn given(chance: f32, ratio: f32) -> f32 {
    (chance * ratio / (chance * ratio + 1.0 - chance)).min(DOUBT_MAX)
}

fn of_unseen_call(chance: f32, request: &Span, habit: Option<Habit>) -> f32 {
    match habit {
        // These calls go unseen by failing, which would explain the request's failure.
        None | Some(Habit { went_on: 1.., .. }) if request.failed() => DOUBT_MAX,
        None => chance.min(DOUBT_MAX),
        Some(Habit { stopped, went_on }) => given(chance, (went_on + 1) as f32 / (stopped + 1) as f32),
    }
}

fn of_guess(spot: &BlindSpot, fragment: &Fragment, habits: &Habits) -> f32 {
    let is_guessed =
        |span: &Span| span.facts.unproven.intersects(Unproven::OWNER) && spot.overlaps(span.start_ns, span.last_ns());
    let chance = spot.chance.probability();
    match fragment {
        // A call that fits no request of its supposed process is likelier another's.
        _ if is_guessed(fragment.head()) => chance.max(DOUBT_MAX),
        Fragment::Request { request, calls, .. } if calls.iter().any(|call| is_guessed(&call.span)) => {
            let usual = |calls| habits.after(request, calls).map_or(0, |habit| habit.stopped) as f32 + 1.0;
            chance.max(given(chance, usual(calls.len() - 1) / usual(calls.len())))
        }
        _ => 0.0,
    }
}
