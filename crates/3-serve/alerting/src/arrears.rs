//! The time that the watch has yet to judge. It reads no clock.
//!
//! A step is judged once two looks at the present have held it with its traces, since an incident takes two. A step that
//! slips out of those looks sooner is owed a late one: when looks are slow, no node leads, or its traces come late.

use std::collections::BTreeMap;

use reqpath_api::Period;
use reqpath_api::reading::Heard;
use reqpath_records::{FINAL_WITHIN_NS, MILLISECOND_NS, Name};

use super::judge::{GRAIN_MS, since_ms};
use super::notices::STALE_AFTER_MS;

const LOOKS_NEEDED: u8 = 2;
/// A late look takes in this much of what is owed, or more if looks are so slow that it would never catch up.
const STRIDE_MS_MIN: i64 = 4 * GRAIN_MS;
/// It also takes in this much on each side, so that it sees whether harm at its edge went on.
const MARGIN_MS: i64 = 2 * GRAIN_MS;
/// A watermark is known from a rounded lag, so that of a silent host seems to move by this much.
const WAVER_MS: i64 = 100;
/// After a longer pause, agents may have only just shipped what happened in it.
const ROUNDS_APART_MS_MAX: i64 = 15_000;
/// What an agent has just shipped shows in the cluster's lag within this time.
const SHOWS_WITHIN_MS: i64 = 3_000;
/// A step whose traces are out of reach is tried again this often, until it is this old.
const RETRY_AFTER_MS: i64 = 20_000;
const RETRIED_FOR_MS: i64 = 300_000;

pub(super) struct Arrears {
    heard: Heard,
    noted_ms: Option<i64>,
    /// The last two times between rounds.
    gaps_ms: [i64; 2],
    /// By their starts.
    unjudged: BTreeMap<i64, Step>,
    /// No look at the present holds an earlier step any more.
    present_since_ms: i64,
}

#[derive(Default)]
struct Step {
    looks: u8,
    /// It gets no late look before this time.
    due_ms: i64,
}

impl Arrears {
    pub fn since(judged_until_ms: i64) -> Self {
        let heard = Heard { sealed_ms: judged_until_ms, ..Heard::default() };
        Arrears { heard, noted_ms: None, gaps_ms: [0; 2], unjudged: BTreeMap::new(), present_since_ms: i64::MIN }
    }

    /// A next leader begins here.
    pub fn judged_until_ms(&self) -> i64 {
        self.unjudged.keys().next().map_or(self.heard.sealed_ms, |&first_ms| first_ms.min(self.heard.sealed_ms))
    }

    /// Adds the steps for which traces have come since the last round. Nothing before `floor_ms` is to be judged.
    pub fn note(&mut self, mut heard: Heard, now_ms: i64, floor_ms: i64) {
        let (before, floor_ms) = (&self.heard, floor_ms.max(now_ms - STALE_AFTER_MS));
        let gap_ms = self.noted_ms.replace(now_ms).map(|noted_ms| now_ms - noted_ms);
        self.gaps_ms = [gap_ms.unwrap_or(0), self.gaps_ms[0]];
        if !heard.is_whole {
            heard.hosts_ms = before.hosts_ms.clone().into_iter().chain(heard.hosts_ms).collect();
        }
        // A host that has been gone for so long leaves the status without having caught up.
        heard.hosts_ms.retain(|_, until_ms| *until_ms > now_ms - STALE_AFTER_MS);
        let of_host = |host: &Name| heard.hosts_ms.get(host).map_or(heard.sealed_ms, |&it| it.min(heard.sealed_ms));
        let hosts = before.hosts_ms.iter().filter(|it| *it.1 > now_ms - STALE_AFTER_MS);
        let hosts = hosts.map(|(host, &since_ms)| (since_ms, of_host(host), now_ms + SHOWS_WITHIN_MS));
        let due_ms =
            if gap_ms.is_some_and(|it| it <= ROUNDS_APART_MS_MAX) { i64::MIN } else { now_ms + SHOWS_WITHIN_MS };
        for (from_ms, until_ms, due_ms) in hosts.chain([(before.sealed_ms, heard.sealed_ms, due_ms)]) {
            let steps = (since_ms(from_ms.max(floor_ms))..until_ms).step_by(GRAIN_MS as usize);
            for start_ms in steps.filter(|_| until_ms - from_ms > WAVER_MS) {
                let step = self.unjudged.entry(start_ms).or_default();
                *step = Step { looks: 0, due_ms: due_ms.max(step.due_ms) };
            }
        }
        self.unjudged = self.unjudged.split_off(&since_ms(floor_ms));
        self.heard = heard;
    }

    /// A look at the present reached back to this time. It counts unless some of its traces were out of reach.
    pub fn hold(&mut self, since_ms: i64, is_whole: bool) {
        self.present_since_ms = since_ms;
        self.unjudged.retain(|&start_ms, step| {
            step.looks += u8::from(is_whole && start_ms >= since_ms);
            step.looks < LOOKS_NEEDED
        });
    }

    /// How much of the past one round takes in.
    pub fn stride_ms(&self) -> i64 {
        STRIDE_MS_MIN.max(since_ms(2 * self.gaps_ms[0].min(self.gaps_ms[1])))
    }

    /// The oldest steps that are owed a late look, and the period of that look. It ends before the present, whose traces
    /// are not all in.
    pub fn due(&self, now_ms: i64) -> Option<[Period; 2]> {
        let settled_ms = since_ms(self.heard.sealed_ms.min(now_ms - FINAL_WITHIN_NS / MILLISECOND_NS - 1));
        let owed = self.unjudged.range(..self.present_since_ms.min(settled_ms - GRAIN_MS));
        let (&first_ms, _) = owed.into_iter().find(|(_, step)| step.due_ms <= now_ms)?;
        let owed = Period { since_ms: first_ms, until_ms: settled_ms.min(first_ms + self.stride_ms()) };
        Some([owed, Period { since_ms: first_ms - MARGIN_MS, until_ms: settled_ms.min(owed.until_ms + MARGIN_MS) }])
    }

    /// A late look has found nothing more to tell in these steps.
    pub fn settle(&mut self, owed: Period, is_whole: bool, now_ms: i64) {
        self.unjudged.retain(|start_ms, step| {
            let is_judged = (owed.since_ms..owed.until_ms).contains(start_ms) && step.due_ms <= now_ms;
            let is_retried = is_judged && !is_whole && now_ms - start_ms < RETRIED_FOR_MS;
            step.due_ms = if is_retried { now_ms + RETRY_AFTER_MS } else { step.due_ms };
            !is_judged || is_retried
        });
    }
}

#[cfg(test)]
mod tests {
    use super::super::judge::REACHES_MS;
    use super::*;

    /// Rounds at these seconds, each with one host's watermark if that is behind. Gives the seconds that got late looks.
    fn owed(rounds: impl IntoIterator<Item = (i64, Option<i64>)>) -> (Vec<[i64; 2]>, i64) {
        let (mut arrears, mut owed) = (Arrears::since(0), Vec::new());
        for (second, host_s) in rounds {
            let (now_ms, hosts_ms) = (1000 * second, host_s.map(|it| ("web".into(), 1000 * it)).into_iter().collect());
            arrears.note(Heard { sealed_ms: now_ms - 3_000, hosts_ms, is_whole: true }, now_ms, 0);
            arrears.hold(since_ms(now_ms - REACHES_MS[0]), true);
            if let Some([steps, _]) = arrears.due(now_ms) {
                arrears.settle(steps, true, now_ms);
                owed.push([steps.since_ms / 1000, steps.until_ms / 1000]);
            }
        }
        (owed, arrears.judged_until_ms() / 1000)
    }

    fn each_other(seconds: std::ops::Range<i64>, host_s: Option<i64>) -> impl Iterator<Item = (i64, Option<i64>)> {
        seconds.step_by(2).map(move |second| (second, host_s))
    }

    #[test]
    fn a_prompt_watch_owes_nothing_and_a_dead_agent_does_not_hold_it_up() {
        assert_eq!(owed(each_other(4..100, None).chain(each_other(100..300, Some(90)))), (vec![], 290));
    }

    #[test]
    fn a_pause_and_an_agents_return_are_made_up_for() {
        let paused = each_other(4..100, None).chain(each_other(200..300, None));
        assert_eq!(owed(paused).0, [[90, 130], [130, 170], [170, 190]]);
        let cut_off = each_other(4..100, None).chain(each_other(100..200, Some(95))).chain(each_other(200..300, None));
        assert_eq!(owed(cut_off).0, [[90, 130], [130, 170], [170, 190]]);
    }

    #[test]
    fn a_step_is_due_once_linking_has_passed_it_and_not_only_when_the_whole_backlog_is_done() {
        let mut arrears = Arrears::since(30_000);
        for (now_ms, sealed_ms) in [(400_000, 90_000), (404_000, 100_000)] {
            arrears.note(Heard { sealed_ms, ..Heard::default() }, now_ms, 0);
            arrears.hold(since_ms(now_ms - REACHES_MS[0]), true);
        }
        assert_eq!(arrears.due(404_000).map(|[owed, _]| owed.since_ms), Some(30_000));
    }

    #[test]
    fn however_slow_looks_are_the_watch_keeps_pace() {
        for apart_s in [7, 25, 90, 400] {
            let judged_s = owed((1..=50).map(|round| (round * apart_s, None))).1;
            assert!(50 * apart_s - judged_s <= 3 * apart_s + 40, "{apart_s} s apart: {judged_s}");
        }
    }
}
