//! When a timer's calls are due.

use reqpath_records::Instance;
use serde::{Deserialize, Serialize};

/// What the wait for the next tick is counted from.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Pacing {
    /// The moment at which the last was due, however late it came.
    Fixed,
    FromStart,
    FromEnd,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Beat {
    pub pacing: Pacing,
    pub due_ns: i64,
    /// From one start to the next, typically.
    pub period_ns: i64,
    /// The same from what `pacing` names.
    pub wait_ns: i64,
    /// How far from `due_ns` the call typically comes.
    pub spread_ns: f32,
    /// The same just after a tick was seen, and what each tick that is not seen adds to it.
    pub jitter_ns: f32,
    pub wander_ns: f32,
}

/// The timers of one class of calls. They hold for one process, and not for another that borrows its model.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Beats {
    pub instance: Option<Instance>,
    pub beats: Vec<Beat>,
}

/// The start and end of a timer's call, after this many periods.
#[derive(Clone, Copy)]
pub struct Tick {
    pub turn: i64,
    pub start_ns: i64,
    pub end_ns: Option<i64>,
}

pub const JITTER_NS_MIN: f32 = 5e4;
/// The share of ticks that a pause or a queue holds up, and by how much, typically.
const HELD_UP_SHARE: f32 = 0.15;
const HELD_UP_NS: f32 = 6e6;

/// One tick that is held up misleads a chain, so it must fit this much better than a fixed rate.
const CHAINED_JITTER_SHARE: f32 = 0.6;

pub fn cauchy(offset_ns: f32, scale_ns: f32) -> f32 {
    1.0 / (std::f32::consts::PI * scale_ns * (1.0 + (offset_ns / scale_ns).powi(2)))
}

impl Beat {
    /// The one that best explains these ticks, of which there must be two, as it stands after the last.
    pub fn through(ticks: &[Tick]) -> Beat {
        let last = ticks[ticks.len() - 1];
        let lag = ticks.len() / 2;
        let slope = |from: &Tick, to: &Tick| (to.start_ns - from.start_ns) / (to.turn - from.turn);
        let period_ns = median(ticks.iter().zip(&ticks[lag..]).map(|(from, to)| slope(from, to))).max(1);
        // The spread of a few ticks is often far too small.
        let floor_ns = JITTER_NS_MIN * (1.0 + 4.0 / ticks.len() as f32);
        let (due_ns, spread_ns) = middle(ticks.iter().map(|it| it.start_ns + (last.turn + 1 - it.turn) * period_ns));
        let jitter_ns = floor_ns + 1.5 * spread_ns;
        let wander_ns = jitter_ns / ticks.len() as f32;
        let fixed = Beat {
            pacing: Pacing::Fixed,
            due_ns,
            period_ns,
            wait_ns: period_ns,
            spread_ns: jitter_ns,
            jitter_ns,
            wander_ns,
        };
        let successive =
            || ticks.windows(2).filter(|pair| pair[1].turn == pair[0].turn + 1 && pair[0].end_ns.is_some());
        if successive().count() < 4 {
            return fixed;
        }
        let waits = |pacing| successive().map(move |pair| pair[1].start_ns - pair[0].origin_ns(pacing).unwrap_or(0));
        let wander_ns = floor_ns + 1.5 * middle(waits(Pacing::FromStart)).1;
        let chained = [Pacing::FromStart, Pacing::FromEnd].map(|pacing| {
            let (wait_ns, spread_ns) = middle(waits(pacing));
            let jitter_ns = floor_ns + 2.0 * spread_ns;
            Beat { pacing, wait_ns, jitter_ns, wander_ns, due_ns: last.start_ns, spread_ns: jitter_ns, ..fixed }
                .after(Some(last))
        });
        chained.into_iter().fold(fixed, |best, beat| {
            if beat.jitter_ns < best.jitter_ns.min(CHAINED_JITTER_SHARE * fixed.jitter_ns) { beat } else { best }
        })
    }

    /// Moves on from the tick that is due, given its call if that is known.
    pub fn after(self, tick: Option<Tick>) -> Beat {
        match tick.and_then(|tick| tick.origin_ns(self.pacing)) {
            Some(origin_ns) => Beat { due_ns: origin_ns + self.wait_ns, spread_ns: self.jitter_ns, ..self },
            None => self.moved_by(1),
        }
    }

    /// The first tick that may come from this time on, be that earlier or later.
    pub fn first_from(self, from_ns: i64) -> Beat {
        self.moved_by((from_ns - self.window_ns()[1]).div_euclid(self.period_ns) + 1)
    }

    /// The first that is due from this time on.
    pub fn next_from(self, from_ns: i64) -> Beat {
        self.moved_by((from_ns - self.due_ns).div_euclid(self.period_ns) + 1)
    }

    fn moved_by(self, turns: i64) -> Beat {
        let errors = if self.pacing == Pacing::Fixed { turns.abs() as f32 } else { (turns.abs() as f32).sqrt() };
        let spread_ns = self.spread_ns.hypot(errors * self.wander_ns);
        Beat { due_ns: self.due_ns + turns * self.period_ns, spread_ns, ..self }
    }

    /// When the call that is due may start.
    pub fn window_ns(self) -> [i64; 2] {
        let early_ns = 12.0 * self.spread_ns;
        [-early_ns, early_ns + 10.0 * HELD_UP_NS]
            .map(|ns| self.due_ns + (ns as i64).clamp(-self.period_ns / 2, self.period_ns / 2))
    }

    /// That the call comes later than this.
    pub fn survival(self, at_ns: i64) -> f32 {
        let late_ns = (at_ns - self.due_ns) as f32;
        let tail = |scale_ns: f32| 0.5 - (late_ns / scale_ns).atan() / std::f32::consts::PI;
        (1.0 - HELD_UP_SHARE) * tail(self.spread_ns) + HELD_UP_SHARE * (2.0 * tail(HELD_UP_NS)).min(1.0)
    }

    pub fn density(self, start_ns: i64) -> f32 {
        let late_ns = (start_ns - self.due_ns) as f32;
        let held_up = if late_ns > 0.0 { 2.0 * cauchy(late_ns, HELD_UP_NS) } else { 0.0 };
        (1.0 - HELD_UP_SHARE) * cauchy(late_ns, self.spread_ns) + HELD_UP_SHARE * held_up
    }
}

impl Tick {
    pub fn origin_ns(self, pacing: Pacing) -> Option<i64> {
        match pacing {
            Pacing::Fixed => None,
            Pacing::FromStart => Some(self.start_ns),
            Pacing::FromEnd => self.end_ns,
        }
    }
}

/// The median, and the median distance from it.
fn middle(values: impl Iterator<Item = i64> + Clone) -> (i64, f32) {
    let middle = median(values.clone());
    (middle, median(values.map(|value| (value - middle).abs())) as f32)
}

/// The lower of two, since ticks come late more than early.
fn median(values: impl Iterator<Item = i64>) -> i64 {
    let mut values: Vec<i64> = values.collect();
    let middle = (values.len() - 1) / 2;
    *values.select_nth_unstable(middle).1
}
