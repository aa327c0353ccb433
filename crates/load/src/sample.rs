//! Which traces a benchmark checks, and how it gets them.

use std::convert::Infallible;
use std::ops::Range;

use reqpath_api::v1::Selection;
use reqpath_api::{Client, Moment};
use reqpath_records::{REQUEST_NS_MAX, SECOND_NS};
use reqpath_score::AnswerTrace;
use tokio::time::sleep;

use crate::TrueClock;

/// Checking takes about 400 bytes of memory for each.
const CHECKED_SPANS_MAX: f64 = 5e6;
/// Not a multiple of any period of the agents or the cluster.
const WINDOW_EVERY_NS: i64 = 4_937_000_000;
/// A window is exported this long after it passed: most of it is final by then, and retention has not taken it.
const EXPORT_AFTER_NS: i64 = 20 * SECOND_NS;
/// More than any simulated clock is off.
const CLOCK_MARGIN_NS: i64 = SECOND_NS;

/// The traces whose roots began in some windows of time. Since every span is in one trace, wrongly linked or not,
/// their spans are a fair sample of all spans.
pub struct Sample {
    windows: Vec<Window>,
    /// The run is small enough to check whole.
    pub is_everything: bool,
    pub traces: Vec<AnswerTrace>,
}

struct Window {
    times_ns: Range<i64>,
    /// Where its export has got to.
    cursor: Option<String>,
}

impl Sample {
    pub fn plan(start_ns: i64, seconds: f64, spans_per_s: f64) -> Self {
        let share = CHECKED_SPANS_MAX / (seconds * spans_per_s);
        let is_everything = share >= 1.0;
        let window = |times_ns| Window { times_ns, cursor: None };
        let windows = if is_everything {
            vec![window(start_ns - CLOCK_MARGIN_NS..start_ns + (seconds as i64 * SECOND_NS) + REQUEST_NS_MAX)]
        } else {
            let count = (seconds * 1e9 / WINDOW_EVERY_NS as f64).ceil() as i64;
            let every_ns = WINDOW_EVERY_NS.min((seconds * 1e9) as i64);
            let length_ns = ((every_ns as f64 * share) as i64).max(1);
            let from = |index| start_ns + index * every_ns + (every_ns - length_ns) / 2;
            (0..count).map(|index| window(from(index)..from(index) + length_ns)).collect()
        };
        Sample { windows, is_everything, traces: Vec::new() }
    }

    /// Exports each window once it has settled. It may be dropped at any time.
    pub async fn follow(&mut self, client: &Client, clock: TrueClock) -> Infallible {
        for window in &mut self.windows {
            sleep(clock.until(window.times_ns.end + EXPORT_AFTER_NS)).await;
            if let Err(error) = window.export(client, &mut self.traces).await {
                eprintln!("a sample's export will be tried again at the end: {error}");
            }
        }
        std::future::pending().await
    }

    /// Exports what became final since, so that late traces count too.
    pub async fn complete(&mut self, client: &Client) -> anyhow::Result<()> {
        for window in &mut self.windows {
            window.export(client, &mut self.traces).await?;
        }
        Ok(())
    }
}

impl Window {
    async fn export(&mut self, client: &Client, traces: &mut Vec<AnswerTrace>) -> anyhow::Result<()> {
        let [since, until] = [self.times_ns.start, self.times_ns.end].map(|ns| Some(Moment::UnixNs(ns)));
        let mut export = client.export(Selection { since, until, after: self.cursor.clone(), ..Selection::default() });
        loop {
            let page = export.next_page().await?;
            traces.extend(page.traces.iter().map(AnswerTrace::from));
            self.cursor = Some(page.next.to_string());
            if page.caught_up {
                return Ok(());
            }
        }
    }
}
