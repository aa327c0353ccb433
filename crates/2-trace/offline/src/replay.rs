//! Ships a recording to a cluster in real time, as one agent for each host.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use indicatif::ProgressBar;
use reqpath_agent::{Shipper, ShipperConfig, Transport, Urls};
use reqpath_records::SECOND_NS;
use tokio::time::{Instant, sleep_until};

use crate::feed::{BATCH_NS, Feed};
use crate::host::Period;
use crate::{Recording, progress};

/// A longer timeline is far likelier to come from one stray time than to be meant.
const TIMELINE_NS_MAX: i64 = 7 * 24 * 3600 * SECOND_NS;
/// Shared among the hosts. When it is full, the replay falls behind rather than drop anything.
const SPOOL_BYTES: u64 = 1 << 30;

/// Ties the recording's timeline to the present.
#[derive(Clone, Copy)]
struct Pace {
    timeline: Period,
    began: Instant,
    /// Added to every time.
    shift_ns: i64,
}

/// Returns once the cluster has acknowledged every span, however long that takes.
pub async fn replay(recording: &Recording, urls: &Urls, transport: Arc<dyn Transport>) -> Result<()> {
    let Some(timeline) = recording.timeline() else { return Ok(()) };
    let length_ns = timeline.until_ns - timeline.from_ns;
    let length = humantime::format_duration(Duration::from_secs((length_ns / SECOND_NS) as u64));
    let Period { from_ns, until_ns } = timeline;
    ensure!(
        length_ns <= TIMELINE_NS_MAX,
        "the records run for {length}, from {from_ns} to {until_ns} ns; the limit is 7 days"
    );
    tracing::info!("replaying {} spans of {} hosts for {length}", recording.spans(), recording.hosts());

    let wall_ns = reqpath_records::wall_ns();
    let pace = Pace { timeline, began: Instant::now(), shift_ns: wall_ns - from_ns };
    let bar = progress::bar("replaying", recording.spans());
    let play_host = async |feed: Feed<'_>| {
        let began_ns = wall_ns.saturating_add(feed.host.offset_ns);
        let config = ShipperConfig {
            clock: Arc::new(move || began_ns.saturating_add(pace.began.elapsed().as_nanos() as i64)),
            spool_bytes_max: SPOOL_BYTES / recording.hosts() as u64,
            ..ShipperConfig::new(feed.host.name, urls.clone())
        };
        let started_ns = feed.host.active.from_ns;
        sleep_until(pace.instant(feed.host.to_timeline(started_ns))).await;
        let shipper = Shipper::start(config, transport.clone()).await?;
        shipper.greet(feed.host.addresses_during(Period { from_ns: started_ns, until_ns: started_ns })).await;
        play(feed, &shipper, pace, &bar).await
    };
    let acknowledged: u64 = try_join_all(recording.feeds().map(play_host)).await?.iter().sum();
    let lost = recording.spans().saturating_sub(acknowledged);
    ensure!(lost == 0, "{lost} spans were dropped, since their times are out of range once moved to the present");
    Ok(())
}

/// Returns how many spans were acknowledged.
async fn play(mut feed: Feed<'_>, shipper: &Shipper, pace: Pace, bar: &ProgressBar) -> Result<u64> {
    let mut now_ns = feed.host.first_heard_ns();
    loop {
        sleep_until(pace.instant(now_ns)).await;
        let last = now_ns > pace.timeline.until_ns;
        if let Some(mut batch) = feed.cut(now_ns, last)? {
            bar.inc(batch.spans.len() as u64);
            batch.shift(pace.shift_ns);
            shipper.ship_waiting(batch).await;
        }
        if last {
            return Ok(shipper.finish().await.acknowledged);
        }
        now_ns += BATCH_NS;
    }
}

impl Pace {
    fn instant(self, timeline_ns: i64) -> Instant {
        self.began + Duration::from_nanos(timeline_ns.abs_diff(self.timeline.from_ns))
    }
}
