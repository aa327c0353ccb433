//! The timers of one class of calls, which bid for them as requests do.
//!
//! A timer often calls a callee that requests call too. Its calls are then too few to count as background work, but
//! they come when they are due. Each timer makes one call at each tick, so a burst is several timers.

use reqpath_records::Instance;

use super::event::Event;
use super::lane::place_from;
use crate::timers::beat::{Beat, Beats, Tick};
use crate::timers::rhythm::Rhythms;
use crate::window::Slot;

const TIMERS_MAX: usize = 8;
/// The next ticks are foretold from this many.
const FITTED_TICKS: usize = 12;
const FITTED_TICKS_MIN: usize = 4;
/// Bid for at once. Only a round that is many seconds long has more.
const OPEN_TICKS_MAX: usize = 64;
/// The share of a real timer's ticks that have no call within their window.
const MISSED_SHARE: f32 = 0.01;
/// The same in judging whether it is real, where a call that a request has taken by mistake is missed too.
const DOUBTED_MISSED_SHARE: f32 = 0.1;
/// Of a timer's being real. It is dropped below the first, and the cap lets one that has stopped get there.
const LOG_ODDS_MIN: f32 = -3.0;
const LOG_ODDS_MAX: f32 = 14.0;
/// A rhythm of few ticks may be every second or third tick of a timer whose others were taken by requests.
const BETWEEN_LOG_ODDS: f32 = -1.0;
const BETWEEN_TICKS_MAX: usize = 4;
const RESUMED_LOG_ODDS: f32 = 7.0;

struct Timer {
    /// Of the first tick that is not settled.
    beat: Beat,
    turn: i64,
    ticks: Vec<Tick>,
    log_odds: f32,
    /// For the calls of unsettled ticks, each with its start, since a slot may have been used again.
    bids: Vec<(i64, Slot, f32)>,
}

/// How a tick's bidding stands.
struct Round {
    /// The call that is probably its own.
    tick: Option<Tick>,
    /// That some call in the window is the timer's, against none.
    odds: f32,
}

#[derive(Default)]
pub struct Timers {
    timers: Vec<Timer>,
    strays: Rhythms,
    has_begun: bool,
}

impl Timer {
    fn new(beat: Beat, log_odds: f32) -> Self {
        Timer { beat, turn: 0, ticks: Vec::new(), log_odds, bids: Vec::new() }
    }

    fn withdraw_bids(&mut self, events: &mut [Event]) {
        for (start_ns, slot, bid) in self.bids.drain(..) {
            let call = &mut events[slot as usize];
            if call.start_ns == start_ns {
                call.set_timer_bid(if call.timer_bid > 1.001 * bid { call.timer_bid - bid } else { 0.0 });
            }
        }
    }

    /// Bids for the calls around one tick. A call is worth less to the timer the likelier another is to be its own.
    fn bid(&mut self, beat: Beat, offers: &[(i64, Slot)], events: &mut [Event]) -> Round {
        let [from, until] = beat.window_ns().map(|ns| place_from(offers, ns));
        let odds_of = |call: &Event| if call.decided { 0.0 } else { beat.density(call.start_ns) / call.rivals(0.0) };
        let odds: Vec<f64> =
            offers[from..until].iter().map(|&(_, slot)| odds_of(&events[slot as usize]).into()).collect();
        let (total, missed) = (odds.iter().sum::<f64>(), f64::from(MISSED_SHARE + (-self.log_odds).exp()));
        let calls = || offers[from..until].iter().zip(&odds).filter(|(_, odds)| **odds > 0.0);
        for (&(start_ns, slot), &odds) in calls() {
            let (call, others) = (&mut events[slot as usize], missed + total - odds);
            let bid = beat.density(start_ns) / others as f32;
            call.set_timer_bid(call.timer_bid + bid);
            self.bids.push((start_ns, slot, bid));
        }
        // The calls of a burst share the odds, and any of them tells the time.
        let odds_near = |at_ns: i64| {
            calls().filter(|(it, _)| it.0.abs_diff(at_ns) as f32 <= beat.spread_ns).map(|it| it.1).sum::<f64>()
        };
        let best = calls().max_by(|a, b| a.1.total_cmp(b.1)).filter(|(it, _)| 3.0 * odds_near(it.0) > missed + total);
        Round { tick: best.map(|(it, _)| events[it.1 as usize].as_tick(self.turn)), odds: total as f32 }
    }

    fn bid_for_open_ticks(&mut self, offers: &[(i64, Slot)], events: &mut [Event]) {
        self.withdraw_bids(events);
        let (mut beat, last_ns) = (self.beat, offers.last().map_or(i64::MIN, |offer| offer.0));
        for _ in 0..OPEN_TICKS_MAX {
            if beat.window_ns()[0] > last_ns {
                break;
            }
            beat = beat.after(self.bid(beat, offers, events).tick);
        }
    }

    /// Learns from the ticks that came, or failed to, before this time. Their bids stand from then on.
    fn settle(&mut self, before_ns: i64, offers: &[(i64, Slot)], events: &mut [Event]) {
        if self.beat.window_ns()[0] >= before_ns {
            return;
        }
        self.withdraw_bids(events);
        while self.log_odds > LOG_ODDS_MIN {
            let Round { tick, odds } = self.bid(self.beat, offers, events);
            if tick.map_or(self.beat.window_ns()[1], |tick| tick.start_ns) >= before_ns {
                break;
            }
            self.bids.clear();
            self.log_odds = (self.log_odds + (DOUBTED_MISSED_SHARE + odds).ln()).min(LOG_ODDS_MAX);
            self.ticks.extend(tick);
            self.ticks.drain(..self.ticks.len().saturating_sub(FITTED_TICKS));
            let can_fit = tick.is_some() && self.ticks.len() >= FITTED_TICKS_MIN;
            self.beat = if can_fit { Beat::through(&self.ticks) } else { self.beat.after(tick) };
            self.turn += 1;
        }
        if self.log_odds > LOG_ODDS_MIN {
            self.bid_for_open_ticks(offers, events);
        }
    }
}

impl Timers {
    /// Goes on from what was learned of this process before, even from calls later than these.
    #[inline]
    pub fn begin(&mut self, beats: &Beats, instance: impl Fn() -> Instance, from_ns: i64) {
        if std::mem::replace(&mut self.has_begun, true) || beats.instance != Some(instance()) {
            return;
        }
        self.timers.extend(beats.beats.iter().map(|beat| Timer::new(beat.first_from(from_ns), RESUMED_LOG_ODDS)));
    }

    /// Takes calls in order, each as if it had at least this chance of having no request.
    pub fn observe<'a>(&mut self, calls: impl Iterator<Item = &'a Event>, unclaimed_min: f32) {
        let weight = |call: &Event| call.unclaimed().max(unclaimed_min) * (1.0 - call.timer_bid / call.reserve);
        self.strays.observe(calls.map(|call| (call.as_tick(0), weight(call))));
    }

    pub fn save(&self, beats: &mut Beats, instance: Instance) {
        if self.has_begun {
            *beats = Beats {
                instance: Some(instance),
                beats: self.timers.iter().filter(|it| it.log_odds > 0.0).map(|it| it.beat).collect(),
            };
        }
    }

    pub fn bid(&mut self, offers: &[(i64, Slot)], events: &mut [Event]) {
        self.timers.iter_mut().for_each(|timer| timer.bid_for_open_ticks(offers, events));
    }

    /// Learns from the ticks that are due, and starts the timers that its strays show.
    pub fn learn(&mut self, due_ns: i64, watermark_ns: i64, offers: &[(i64, Slot)], events: &mut [Event]) {
        self.timers.iter_mut().for_each(|timer| timer.settle(due_ns, offers, events));
        self.timers.retain(|timer| timer.log_odds > LOG_ODDS_MIN);
        while self.timers.len() < TIMERS_MAX
            && let Some((ticks, log_odds)) = self.strays.take_rhythm(3)
        {
            for tick in &ticks {
                let Some(&(_, slot)) = offers.get(place_from(offers, tick.start_ns)) else { continue };
                let call = &mut events[slot as usize];
                if call.start_ns == tick.start_ns {
                    call.set_timer_bid(call.timer_bid + 2.0 * call.reserve);
                }
            }
            let (beat, turn) = (Beat::through(&ticks), ticks[ticks.len() - 1].turn + 1);
            let sixths = if ticks.len() <= BETWEEN_TICKS_MAX { &[2, 3, 4][..] } else { &[] };
            self.timers.push(Timer { turn, ticks, ..Timer::new(beat, log_odds.min(LOG_ODDS_MAX)) });
            for sixths in sixths.iter().take(TIMERS_MAX - self.timers.len()) {
                // Calls that are already on offer may have left with requests that had no rival.
                let between = Beat { due_ns: beat.due_ns - beat.period_ns * sixths / 6, ..beat };
                self.timers.push(Timer::new(between.first_from(watermark_ns), BETWEEN_LOG_ODDS));
            }
        }
    }
}

impl Event {
    /// If it has no parent, a timer is the likeliest reason.
    pub fn is_tick(&self) -> bool {
        self.timer_bid > 0.5 * self.reserve
    }

    pub fn as_tick(&self, turn: i64) -> Tick {
        Tick { turn, start_ns: self.start_ns, end_ns: (!self.is_open()).then_some(self.end_ns) }
    }

    fn set_timer_bid(&mut self, bid: f32) {
        self.reserve = (self.reserve - self.timer_bid).max(1e-6 * self.reserve) + bid;
        self.timer_bid = bid;
    }
}
