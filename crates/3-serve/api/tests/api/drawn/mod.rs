//! Seeded scenes whose truth is known, held against every overview and incident.
//!
//! `SCENES=1000..2000` runs other seeds, and `--no-capture` shows the counts. Seeds from 100,000 have more kinds of scene.

mod incidents;
mod mesh;
mod replay;
mod unsteady;

use std::collections::BTreeMap;

use reqpath_api::v1::Mood;

use self::mesh::{Breaker, Call, Effect, Fault, Mesh, call, route};
use self::replay::{Replay, second_of};

/// Harm is clear if so many of a route's requests have it, and this share.
const CLEAR_HARM: (usize, f64) = (15, 0.05);
/// A request must have begun this long ago to be known.
const KNOWN_AFTER_S: i64 = 4;
/// An incident must end within this time after its last harm.
const LINGERS_S: f64 = 100.0;
/// Beginnings and ends within this time are counted, so that caution shows its price.
const PROMPT_S: i64 = 40;

#[derive(Debug, Default)]
struct Score {
    breaches: Vec<String>,
    counts: BTreeMap<&'static str, usize>,
}

impl Replay {
    /// The most requests of one route that began in these seconds and were harmed by these faults, and their share.
    fn harm(&self, faults: u8, [since, until]: [i64; 2]) -> (usize, f64) {
        let mut routes = BTreeMap::<_, [usize; 2]>::new();
        for it in self.requests.iter().filter(|it| (since as f64..until as f64).contains(&it.times[0])) {
            let [harmed, all] = routes.entry(it.method).or_default();
            (*harmed, *all) = (*harmed + usize::from(it.harmed_by & faults != 0), *all + 1);
        }
        routes.into_values().max().map_or((0, 0.0), |[harmed, all]| (harmed, harmed as f64 / all as f64))
    }

    fn has_clear_harm(&self, faults: u8, [since, until]: [i64; 2]) -> bool {
        let (requests, share) = self.harm(faults, [since, until - KNOWN_AFTER_S]);
        requests >= CLEAR_HARM.0 && share >= CLEAR_HARM.1
    }

    /// Whether a headline gives a service far more failures than its fault can have caused.
    fn is_overstated(&self, mesh: &Mesh, service: &str, headline: &str, [since, until]: [i64; 2]) -> bool {
        let claimed = || {
            let (percent, all) = headline.strip_prefix("is where ")?.split_once("% of ")?;
            Some(percent.parse::<f64>().ok()? / 100.0 * all.split(' ').next()?.replace(',', "").parse::<f64>().ok()?)
        };
        let Some(at) = mesh.faults.iter().position(|it| it.service == service) else { return false };
        let within = self.requests.iter().filter(|it| (since as f64..until as f64).contains(&it.times[0]));
        claimed() > Some((2 * within.filter(|it| it.harmed_by & 1 << at != 0).count() + CLEAR_HARM.0) as f64)
    }

    /// A fault that harms no request may be named for its failed calls, and for nothing else.
    fn is_wrong(&self, mesh: &Mesh, service: &str, headline: &str, second: i64) -> bool {
        let fault = mesh.faults.iter().position(|it| it.service == service && it.bouts[0].0.start <= second);
        fault.is_none_or(|at| self.harm(1 << at, [0, second]).0 == 0 && !headline.contains("did not succeed"))
    }
}

impl Score {
    async fn of(meshes: impl IntoIterator<Item = Mesh>) -> Self {
        let mut score = Score::default();
        for mesh in meshes {
            let replay = Replay::of(&mesh).await;
            score.judge_overviews(&mesh, &replay);
            score.judge_incidents(&mesh, &replay);
        }
        score
    }

    fn count(&mut self, what: &'static str, holds: bool) {
        *self.counts.entry(what).or_default() += usize::from(holds);
    }

    fn forbid(&mut self, what: &'static str, holds: bool, mesh: &Mesh, detail: std::fmt::Arguments) {
        self.count(what, holds);
        self.breaches.extend(holds.then(|| format!("scene {}, {what}: {detail}. {:?}", mesh.seed, mesh.faults)));
    }

    fn judge_overviews(&mut self, mesh: &Mesh, replay: &Replay) {
        for &(period, ref finding) in &replay.overviews {
            let (is_calm, headline) = (finding.mood == Mood::Calm, &finding.headline);
            let service = finding.place.as_ref().filter(|_| finding.sure).map(|it| it.service.as_str());
            let is_wrong = service.is_some_and(|it| replay.is_wrong(mesh, it, headline, period[1]));
            self.forbid("sure and wrong", is_wrong, mesh, format_args!("{period:?} {service:?} {headline}"));
            let is_overstated = service.is_some_and(|it| replay.is_overstated(mesh, it, headline, period));
            self.forbid(
                "sure of another's failures",
                is_overstated,
                mesh,
                format_args!("{period:?} {service:?} {headline}"),
            );
            let is_harmed = replay.has_clear_harm(u8::MAX, period);
            self.forbid("calm during harm", is_calm && is_harmed, mesh, format_args!("{period:?}"));
            self.count("overviews during harm", is_harmed);
            self.count("overviews during harm that are sure", is_harmed && service.is_some());
            self.count("healthy overviews", mesh.faults.is_empty());
            self.count("healthy overviews that are calm", mesh.faults.is_empty() && is_calm);
            let is_spared = !mesh.faults.is_empty() && replay.harm(u8::MAX, period).0 == 0;
            self.count("other overviews with no harm", is_spared);
            self.count("other overviews with no harm that are calm", is_spared && is_calm);
        }
    }

    fn judge_incidents(&mut self, mesh: &Mesh, replay: &Replay) {
        for &(ref incident, ended_at) in &replay.incidents {
            let (charge, declared_at) = (&incident.charge, second_of(incident.id));
            let is_wrong = (charge.is_sure || mesh.faults.is_empty())
                && replay.is_wrong(mesh, &charge.service, &charge.headline, ended_at.unwrap_or(mesh.seconds));
            self.forbid("wrong incidents", is_wrong, mesh, format_args!("at {declared_at}, {}", charge.headline));
            self.count("incidents", true);
            let Some(at) = mesh.faults.iter().position(|it| it.service == charge.service) else { continue };
            let is_prompt = charge.is_sure && declared_at - mesh.faults[at].bouts[0].0.start <= PROMPT_S / 2;
            self.count("incidents that are sure and prompt", is_prompt);
            let goes_on = |second| mesh.faults[at].share_at(second) > 0.0;
            let is_early = ended_at
                .is_some_and(|end| goes_on(end) && replay.harm(1 << at, [end - 30, end + 30]).0 >= CLEAR_HARM.0);
            self.forbid(
                "early ends",
                is_early,
                mesh,
                format_args!("{} at {ended_at:?}, {:?}", charge.service, incident.end),
            );
            let harmed = replay.requests.iter().filter(|it| it.harmed_by & 1 << at != 0).map(|it| it.times[1]);
            let well_for_s = mesh.seconds as f64 - harmed.fold(mesh.faults[at].bouts[0].0.end as f64, f64::max);
            let lingers = ended_at.is_none() && !goes_on(mesh.seconds) && well_for_s > LINGERS_S;
            let after_s = ended_at.map(|end| well_for_s - (mesh.seconds - end) as f64);
            self.count("prompt ends", after_s.is_some_and(|it| (0.0..=PROMPT_S as f64).contains(&it)));
            self.count("ends before the last harm", after_s.is_some_and(|it| it < 0.0));
            self.forbid("late ends", lingers, mesh, format_args!("{}", charge.service));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_scene_has_a_sure_wrong_culprit_an_all_clear_during_harm_or_an_early_end() {
    let seeds = std::env::var("SCENES").unwrap_or("0..20".into());
    let (first, end) = seeds.split_once("..").expect("SCENES is a range");
    let score = Score::of((first.parse().unwrap()..end.parse().unwrap()).map(Mesh::draw)).await;
    println!("{:?}", score.counts);
    assert!(score.breaches.is_empty(), "{}", score.breaches.join("\n"));
    assert!(10 * score.counts["healthy overviews that are calm"] >= 9 * score.counts["healthy overviews"]);
}

async fn assert_none(breach: &str, seeds: &[u64]) {
    let score = Score::of(seeds.iter().copied().map(Mesh::draw)).await;
    assert_eq!(score.counts[breach], 0, "{breach}: {}", score.breaches.join("\n"));
}

#[tokio::test(start_paused = true)]
async fn a_service_that_fails_before_it_calls_never_gets_its_callee_named() {
    assert_none("sure and wrong", &[2722, 5260, 5520]).await;
}

#[tokio::test(start_paused = true)]
async fn a_callees_harmless_trouble_explains_no_calls_that_its_caller_fails_to_make() {
    assert_none("sure and wrong", &[3543, 3630, 5594, 5953]).await;
}

#[tokio::test(start_paused = true)]
async fn a_callee_that_two_faults_leave_uncalled_gets_no_incident() {
    assert_none("wrong incidents", &[1716]).await;
}

#[tokio::test(start_paused = true)]
async fn retries_surely_explain_no_slow_requests_that_never_met_them() {
    assert_none("sure and wrong", &[5239]).await;
}

#[tokio::test(start_paused = true)]
async fn retries_are_no_flood() {
    assert_none("wrong incidents", &[5744]).await;
}

#[tokio::test(start_paused = true)]
async fn requests_that_take_twice_as_long_withhold_the_all_clear_whatever_they_took() {
    assert_none("calm during harm", &[1109, 2007]).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_harm_in_a_periods_first_seconds() {
    assert_none("calm during harm", &[1171, 1802, 3334]).await;
}

#[tokio::test(start_paused = true)]
async fn and_harm_that_has_long_been_over() {
    assert_none("calm during harm", &[1867, 2138]).await;
}

#[tokio::test(start_paused = true)]
async fn and_lasting_harm_that_looks_like_one_pause() {
    assert_none("calm during harm", &[1139, 2407, 4756, 5835]).await;
}

#[tokio::test(start_paused = true)]
async fn and_harm_that_a_short_past_never_had() {
    assert_none("calm during harm", &[2505, 2642]).await;
}

#[tokio::test(start_paused = true)]
async fn a_milder_slowdown_keeps_its_incident_beside_anothers_timeouts() {
    assert_none("early ends", &[1856]).await;
}

#[tokio::test(start_paused = true)]
async fn an_incident_that_begins_before_its_onset_is_clear_knows_its_harm() {
    assert_none("early ends", &[1211, 2507]).await;
}

#[tokio::test(start_paused = true)]
async fn a_few_slow_requests_keep_an_incident_though_the_mean_is_back() {
    assert_none("early ends", &[1504, 3200]).await;
}

#[tokio::test(start_paused = true)]
async fn an_incident_of_few_failures_ends_soon_after_them() {
    assert_none("late ends", &[1064]).await;
}

#[tokio::test(start_paused = true)]
async fn anothers_faint_fault_on_the_same_route_prolongs_no_incident() {
    assert_none("late ends", &[1392, 1843, 2887]).await;
}

#[tokio::test(start_paused = true)]
async fn nor_does_it_on_a_route_with_few_requests() {
    assert_none("late ends", &[7064, 7315, 7544]).await;
}

#[tokio::test(start_paused = true)]
async fn retries_that_came_first_surely_explain_no_requests_that_hang() {
    assert_none("sure and wrong", &[7369]).await;
}

#[tokio::test(start_paused = true)]
async fn a_rare_method_does_not_speak_for_a_busy_one_that_still_fails() {
    assert_none("early ends", &[7958]).await;
}

#[tokio::test(start_paused = true)]
async fn an_incident_ends_soon_though_another_fault_leaves_its_culprit_uncalled() {
    assert_none("late ends", &[1049]).await;
}

#[tokio::test(start_paused = true)]
async fn a_rare_routes_failures_withhold_the_all_clear_though_chance_explains_them() {
    assert_none("calm during harm", &[2695]).await;
}

/// It is a twenty-fifth of the harm, and its first 12 s happen to have hardly any.
#[tokio::test(start_paused = true)]
async fn a_rest_that_has_yet_to_show_keeps_its_incident() {
    assert_none("early ends", &[6424]).await;
}

#[tokio::test(start_paused = true)]
async fn harm_from_just_before_an_incidents_date_does_not_explain_anothers_fault_for_ever() {
    assert_none("late ends", &[7383, 2_101_776]).await;
}

#[tokio::test(start_paused = true)]
async fn requests_that_hang_in_another_service_prolong_no_incident() {
    assert_none("late ends", &[2_200_186]).await;
}

/// They are the records of a faint rest too.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "late ends")]
async fn known_issue_an_incident_ends_soon_though_its_culprits_steady_errors_were_few_before_it() {
    assert_none("late ends", &[2_100_199]).await;
}

#[tokio::test(start_paused = true)]
async fn a_harmless_fault_beside_a_harmful_one_is_not_surely_named() {
    assert_none("sure and wrong", &[8031]).await;
}

#[tokio::test(start_paused = true)]
async fn the_last_seconds_of_two_slow_faults_withhold_the_all_clear() {
    assert_none("calm during harm", &[8516]).await;
}

#[tokio::test(start_paused = true)]
async fn a_few_hangs_keep_their_incident_though_they_have_halved() {
    assert_none("early ends", &[8551]).await;
}

#[tokio::test(start_paused = true)]
async fn refusals_that_are_over_explain_no_later_failures_of_their_caller() {
    assert_none("sure of another's failures", &[7064]).await;
}

#[tokio::test(start_paused = true)]
async fn a_callees_later_hangs_explain_no_earlier_failures_of_its_caller() {
    assert_none("sure of another's failures", &[8551]).await;
}

#[tokio::test(start_paused = true)]
async fn a_troubled_callee_is_not_surely_given_its_callers_own_failures() {
    assert_none("sure of another's failures", &[8104, 8153, 8263]).await;
}

#[tokio::test(start_paused = true)]
async fn faint_harm_that_is_long_over_gets_no_incident_beside_another() {
    assert_none("late ends", &[9074]).await;
}

#[tokio::test(start_paused = true)]
async fn requests_with_an_open_call_each_wait_for_that_and_not_for_a_callee_that_refuses() {
    assert_none("wrong incidents", &[9764]).await;
}

#[tokio::test(start_paused = true)]
async fn retries_that_all_requests_make_surely_explain_no_slow_instance() {
    assert_none("sure and wrong", &[9845]).await;
}

#[tokio::test(start_paused = true)]
async fn a_fifth_of_a_fault_keeps_its_incident_beside_another() {
    assert_none("early ends", &[10_063, 10_908]).await;
}

#[tokio::test(start_paused = true)]
async fn a_breaker_that_closes_late_does_not_get_its_caller_surely_named() {
    assert_none("sure and wrong", &[700_331]).await;
}

#[tokio::test(start_paused = true)]
async fn thirty_quick_requests_do_not_rule_out_a_rest_of_hangs() {
    assert_none("early ends", &[700_019]).await;
}

#[tokio::test(start_paused = true)]
async fn a_faint_rest_keeps_its_incident_though_retries_get_past_it() {
    assert_none("early ends", &[700_465, 800_504]).await;
}

#[tokio::test(start_paused = true)]
async fn a_faint_rest_keeps_its_incident_through_a_lucky_stretch() {
    assert_none("early ends", &[800_331]).await;
}

#[tokio::test(start_paused = true)]
async fn no_wrong_service_gets_an_incident_or_is_surely_named_among_breakers() {
    let score = Score::of([800_329, 800_627].map(Mesh::draw)).await;
    assert!(score.breaches.is_empty(), "{}", score.breaches.join("\n"));
}

#[tokio::test(start_paused = true)]
async fn a_breakers_last_seconds_at_the_start_of_a_period_do_not_get_its_caller_surely_named() {
    assert_none("sure and wrong", &[911_326]).await;
}

#[tokio::test(start_paused = true)]
async fn a_bulkhead_that_fills_before_its_calls_are_overdue_does_not_get_its_caller_surely_named() {
    assert_none("sure and wrong", &[931_181, 941_063, 941_376]).await;
}

#[tokio::test(start_paused = true)]
async fn nor_do_a_breakers_first_failures_that_are_too_few_to_have_an_onset() {
    assert_none("sure and wrong", &[3_200_819, 3_201_064]).await;
}

#[tokio::test(start_paused = true)]
async fn a_few_long_requests_that_come_together_are_not_surely_a_hang() {
    assert_none("sure and wrong", &[3_301_062]).await;
}

#[tokio::test(start_paused = true)]
async fn good_calls_do_not_make_a_chance_rise_of_steady_errors_sure() {
    assert_none("sure and wrong", &[3_401_640]).await;
}

#[tokio::test(start_paused = true)]
async fn a_dead_cache_gets_no_sure_incident_for_its_callers_failures_on_a_thin_route() {
    assert_none("wrong incidents", &[3_401_536]).await;
}

/// A cache dies behind a breaker, and some seconds later most of its caller's requests fail by themselves.
fn dead_cache(seed: u64) -> Mesh {
    let breaker = Some(Breaker { lag: 3, trials: 0.03, is_armed: true.into() });
    let cache = Call { is_optional: true, breaker, ..call("cache", 1, []) };
    let routes = vec![route("GET /items", [2.0, 5.0][seed as usize % 2], call("catalog", 5, [cache]))];
    let dies_at = 30 + seed as i64 / 2 % 10;
    let lasting = |service, effect, from, share| Fault { service, effect, bouts: vec![(from..i64::MAX, share)] };
    let faults = vec![
        lasting("cache", Effect::Refuses, dies_at, 1.0),
        lasting("catalog", Effect::LateErrors(1), dies_at + 5 + seed as i64 / 20 % 10, 0.8),
    ];
    Mesh { seed, seconds: 90, routes, faults, steady_errors: None }
}

/// In the last two, the looks that follow the incident skip the seconds in which requests did without the cache.
#[tokio::test(start_paused = true)]
async fn nor_is_it_surely_named_if_most_of_its_callers_requests_fail_soon_after() {
    let score = Score::of([1, 2, 3, 22, 298].map(dead_cache)).await;
    assert!(score.breaches.is_empty(), "{}", score.breaches.join("\n"));
}

#[tokio::test(start_paused = true)]
async fn an_optional_callees_failures_are_not_surely_why_requests_fail_at_the_next_ones_breaker() {
    assert_none("sure and wrong", &[931_139]).await;
}

#[tokio::test(start_paused = true)]
async fn a_few_unlucky_requests_do_not_prove_that_a_dead_cache_is_needed() {
    assert_none("wrong incidents", &[931_082]).await;
}

#[tokio::test(start_paused = true)]
async fn a_callee_that_refuses_is_not_surely_given_its_callers_refusals() {
    assert_none("sure of another's failures", &[931_126]).await;
}

#[tokio::test(start_paused = true)]
async fn of_two_faults_among_quick_breakers_no_wrong_service_is_surely_named() {
    let score = Score::of([950_194, 950_334, 950_476, 950_505].map(Mesh::draw)).await;
    assert!(score.breaches.is_empty(), "{}", score.breaches.join("\n"));
}

#[tokio::test(start_paused = true)]
async fn requests_that_hang_and_then_fail_do_not_pass_for_retries() {
    assert_none("sure and wrong", &[970_500]).await;
}

#[tokio::test(start_paused = true)]
async fn a_long_good_time_does_not_dilute_a_bout_of_slow_requests() {
    assert_none("calm during harm", &[970_926]).await;
}

#[tokio::test(start_paused = true)]
async fn calls_that_are_as_many_as_long_before_a_gap_are_no_flood() {
    let score = Score::of([980_507, 982_231].map(Mesh::draw)).await;
    assert!(score.breaches.is_empty(), "{}", score.breaches.join("\n"));
}

#[tokio::test(start_paused = true)]
async fn a_rare_routes_slow_requests_withhold_the_all_clear_beside_a_few_hangs() {
    assert_none("calm during harm", &[980_210]).await;
}

#[tokio::test(start_paused = true)]
async fn a_faint_rest_of_slow_requests_keeps_its_incident_beside_another_fault() {
    assert_none("early ends", &[980_064, 982_293]).await;
}

#[tokio::test(start_paused = true)]
async fn two_callers_that_break_at_once_do_not_get_their_common_callee_surely_named() {
    assert_none("sure and wrong", &[990_224]).await;
    assert_none("wrong incidents", &[2_100_792]).await;
}

#[tokio::test(start_paused = true)]
async fn a_callee_that_refuses_a_few_calls_is_not_surely_why_its_slow_caller_holds_requests() {
    assert_none("sure and wrong", &[1_200_263]).await;
}

#[tokio::test(start_paused = true)]
async fn an_open_breaker_does_not_end_its_callees_incident() {
    assert_none("early ends", &[1_201_808]).await;
}

#[tokio::test(start_paused = true)]
async fn a_callee_whose_errors_cost_only_quick_retries_is_not_named_for_their_time() {
    assert_none("sure and wrong", &[1_500_462]).await;
}

#[tokio::test(start_paused = true)]
async fn one_callers_failed_calls_do_not_get_another_caller_of_that_callee_surely_named() {
    assert_none("wrong incidents", &[2_201_739]).await;
}

#[tokio::test(start_paused = true)]
async fn a_rest_that_dips_into_chance_at_one_look_keeps_its_incident() {
    assert_none("early ends", &[2_200_605]).await;
}
