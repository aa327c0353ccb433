//! Gaps are told in cluster time, whatever the host's clock shows.

use std::sync::Arc;
use std::time::Duration;

use reqpath_agent::{Shipper, Tally};
use reqpath_platform::simulation::{World, run};
use reqpath_records::{Batch, CaptureGap, MILLISECOND_NS, SECOND_NS};
use tempfile::TempDir;

use crate::rig::{ROOMY, Rig, URLS, wait_ms};

struct Scene {
    rig: Rig,
    folder: TempDir,
    offset_ns: i64,
    /// The true times of the last watermark of an earlier start and of this one, and the true gaps.
    earlier_ns: Option<i64>,
    reached_ns: Option<i64>,
    gaps: Vec<CaptureGap>,
}

impl Scene {
    fn new(world: World) -> Self {
        let (rig, folder) = (Rig::new(world), TempDir::new().unwrap());
        Scene { rig, folder, offset_ns: 0, earlier_ns: None, reached_ns: None, gaps: Vec::new() }
    }

    fn now_ns(&self) -> i64 {
        self.rig.cluster.world.now_ns()
    }

    fn step_clock(&mut self, step_s: i64) {
        self.rig.host.jump_clock(step_s * SECOND_NS);
        self.offset_ns += step_s * SECOND_NS;
    }

    fn cut_off(&self, is_cut: bool) {
        self.rig.ingest().silent = URLS.into_iter().filter(|_| is_cut).map(Into::into).collect();
    }

    async fn start(&mut self) -> Arc<Shipper> {
        self.earlier_ns = self.reached_ns;
        let tally = Arc::new(Tally::open_patient(self.folder.path()).unwrap());
        self.rig.try_boot_with(ROOMY, Some(tally)).await.unwrap()
    }

    async fn ship(&mut self, shipper: &Shipper) {
        let until_ns = *self.reached_ns.insert(self.now_ns());
        self.gaps.extend(self.earlier_ns.take().map(|from_ns| CaptureGap { from_ns, until_ns }));
        shipper.ship(Batch::empty("h1".into(), until_ns + self.offset_ns)).await;
    }

    /// For a second, in four batches.
    async fn drop_packets(&mut self, shipper: &Shipper) {
        let began_ns = self.now_ns();
        let mut until_ns = began_ns;
        for _ in 0..4 {
            wait_ms(250).await;
            let from_ns = std::mem::replace(&mut until_ns, self.now_ns());
            shipper.note_gap(CaptureGap { from_ns: from_ns + self.offset_ns, until_ns: until_ns + self.offset_ns });
            self.ship(shipper).await;
        }
        self.gaps.push(CaptureGap { from_ns: began_ns, until_ns });
    }

    async fn check(&self, shipper: &Shipper, error_ns_max: i64) {
        self.cut_off(false);
        self.rig.finish(shipper).await;
        let mut told = Vec::from_iter(self.rig.ingest().streams.values().flat_map(|it| it.report.gaps.clone()));
        told.sort_unstable();
        let is_near = |(told, gap): (&CaptureGap, &CaptureGap)| {
            (told.from_ns - gap.from_ns).abs().max((told.until_ns - gap.until_ns).abs()) <= error_ns_max
        };
        let are_right = told.len() == self.gaps.len() && told.iter().zip(&self.gaps).all(is_near);
        assert!(are_right, "misdated: {told:?} for {:?}", self.gaps);
    }
}

const ERROR_NS_MAX: i64 = 20 * MILLISECOND_NS;

#[test]
fn a_lasting_overload_under_a_wrong_clock_is_one_gap_in_cluster_time() {
    for (offset_s, is_cut) in [(-300, false), (300, false), (-300, true), (86_400, true)] {
        run(1, |world| async move {
            let mut scene = Scene::new(world);
            scene.step_clock(offset_s);
            scene.cut_off(is_cut);
            let shipper = scene.start().await;
            scene.drop_packets(&shipper).await;
            scene.check(&shipper, ERROR_NS_MAX).await;
        });
    }
}

#[test]
fn a_slow_answer_does_not_move_the_gaps_of_a_right_clock() {
    run(1, |world| async move {
        let mut scene = Scene::new(world);
        scene.rig.ingest().next_is_unread_for = Duration::from_millis(300);
        let shipper = scene.start().await;
        scene.drop_packets(&shipper).await;
        scene.check(&shipper, 0).await;
    });
}

/// Any two of the three. With all, a boot that has had no answer goes by another's clock, as its batches do.
#[test]
fn gaps_keep_their_dates_through_restarts_with_steps_of_the_clock_outages_and_power_losses() {
    for seed in 0..90 {
        run(seed, |world| async move {
            let (mut scene, rng) = (Scene::new(world.clone()), &world.rng);
            let [has_steps, has_outages, loses_power] = [0, 1, 2].map(|left_out| seed % 3 != left_out);
            scene.step_clock([300, -300][rng.below(2)]);
            let mut was_cut = false;
            for _ in 0..5 {
                scene.step_clock(if has_steps { [0, 3600, -3600, 7][rng.below(4)] } else { 0 });
                let is_cut = has_outages && rng.chance(0.5);
                scene.cut_off(is_cut);
                let shipper = scene.start().await;
                wait_ms([0, 100][rng.below(2)]).await;
                if std::mem::replace(&mut was_cut, is_cut) || rng.chance(0.8) {
                    scene.ship(&shipper).await;
                    wait_ms(250).await;
                    scene.drop_packets(&shipper).await;
                }
                wait_ms(3000).await;
                if !is_cut && rng.chance(0.5) {
                    scene.ship(&shipper).await;
                    scene.rig.finish(&shipper).await;
                }
                if loses_power && rng.chance(0.5) {
                    scene.rig.lose_power();
                }
            }
            scene.cut_off(false);
            let shipper = scene.start().await;
            scene.ship(&shipper).await;
            scene.check(&shipper, ERROR_NS_MAX).await;
        });
    }
}

/// A start in an outage drops packets. Another start of its boot has an answer, before it or after it.
async fn lose_power_after_an_outage(world: World, is_answered_first: bool, step_s: i64) {
    let mut scene = Scene::new(world);
    for is_cut in [!is_answered_first, is_answered_first] {
        scene.cut_off(is_cut);
        let shipper = scene.start().await;
        scene.ship(&shipper).await;
        scene.drop_packets(&shipper).await;
        if !is_cut && is_answered_first {
            scene.rig.finish(&shipper).await;
        }
    }
    scene.rig.lose_power();
    scene.step_clock(step_s);
    scene.cut_off(false);
    let shipper = scene.start().await;
    scene.ship(&shipper).await;
    scene.check(&shipper, ERROR_NS_MAX).await;
}

/// The power loss brings back the files of the first start, which was shipped to its end.
#[test]
fn gaps_that_a_later_start_has_dated_keep_their_dates_through_a_power_loss_and_a_step_of_the_clock() {
    for (seed, step_s) in (0..12).zip([14, 3600, -3600].into_iter().cycle()) {
        run(seed, |world| lose_power_after_an_outage(world, false, step_s));
    }
}

#[test]
fn gaps_are_dated_by_the_answer_of_an_earlier_start_that_has_left_no_spool() {
    run(1, |world| lose_power_after_an_outage(world, true, 3600));
}

#[test]
fn they_are_dated_rightly_if_the_clock_is_not_stepped() {
    run(1, |world| lose_power_after_an_outage(world, true, 0));
}
