//! Cuts a source's spans into batches, and keeps count of what the source missed. It knows nothing of packets.

use reqpath_records::{Batch, Name, Span};

use crate::{Report, Unseen};

/// A batch is cut early once this many spans wait.
const WAITING_SPANS_MAX: usize = 50_000;

pub(crate) struct Cutter {
    host: Name,
    /// Ended, but not yet behind the watermark.
    waiting: Vec<Span>,
    reported_spans: usize,
    watermark_ns: i64,
    unseen: Unseen,
    lossy: bool,
    /// When a loss was last noticed. The watermark lags, so batches are lossy until it has passed that.
    lossy_until_ns: i64,
    missed_since_ns: Option<i64>,
    /// The time of the source's latest event.
    handled_ns: i64,
}

/// Takes spans that have ended.
impl Extend<Span> for Cutter {
    fn extend<T: IntoIterator<Item = Span>>(&mut self, spans: T) {
        self.waiting.extend(spans);
    }
}

impl Cutter {
    pub fn new(host: Name) -> Self {
        Cutter {
            host,
            waiting: Vec::new(),
            reported_spans: 0,
            watermark_ns: 0,
            unseen: Unseen::new(),
            lossy: false,
            lossy_until_ns: i64::MIN,
            missed_since_ns: None,
            handled_ns: i64::MIN,
        }
    }

    /// The source is about to handle an event of this time.
    pub fn advance(&mut self, time_ns: i64) {
        self.handled_ns = time_ns;
    }

    pub fn count(&mut self, reason: &'static str, amount: u64) {
        if amount > 0 {
            let total = self.unseen.entry(reason).or_default();
            *total = total.saturating_add(amount);
        }
    }

    /// Counts something that may have held whole spans.
    pub fn count_loss(&mut self, reason: &'static str, amount: u64) {
        self.count_loss_since(reason, amount, None);
    }

    /// The same, for a loss that may go back before the last batch.
    pub fn count_loss_since(&mut self, reason: &'static str, amount: u64, since_ns: Option<i64>) {
        self.lossy |= amount > 0;
        self.missed_since_ns = self.missed_since_ns.into_iter().chain(since_ns).min();
        self.count(reason, amount);
    }

    pub fn is_full(&self) -> bool {
        self.waiting.len() >= WAITING_SPANS_MAX
    }

    #[cfg(target_os = "linux")]
    pub fn ended_spans(&self) -> usize {
        self.reported_spans + self.waiting.len()
    }

    pub fn watermark_ns(&self) -> i64 {
        self.watermark_ns
    }

    /// Every span that ended before `settled_ns` must have been added, and `open` must hold all that have not ended.
    pub fn cut(&mut self, now_ns: i64, settled_ns: i64, open: Vec<Span>) -> Report {
        let watermark_ns = self.past_newest_ns().filter(|_| self.is_full()).unwrap_or(settled_ns);
        self.report(now_ns, watermark_ns, open, false)
    }

    /// The last report, which has every span that was added.
    pub fn finish(&mut self, now_ns: i64) -> Report {
        self.report(now_ns, self.past_newest_ns().map_or(now_ns, |newest_ns| newest_ns.max(now_ns)), Vec::new(), true)
    }

    fn past_newest_ns(&self) -> Option<i64> {
        self.waiting.iter().map(|span| span.last_ns() + 1).max()
    }

    fn report(&mut self, now_ns: i64, watermark_ns: i64, mut open: Vec<Span>, last: bool) -> Report {
        let watermark_ns = self.watermark_ns.max(watermark_ns);
        let began_ns = std::mem::replace(&mut self.watermark_ns, watermark_ns);
        let later = self.waiting.extract_if(.., |span| span.last_ns() >= watermark_ns).collect();
        let mut spans = std::mem::replace(&mut self.waiting, later);
        self.reported_spans += spans.len();
        spans.sort_unstable_by_key(|span| (span.last_ns(), span.id));
        open.extend(&self.waiting);
        open.retain(|span| span.start_ns < watermark_ns);
        open.iter_mut().for_each(|span| (span.end_ns, span.status, span.error, span.resp_bytes) = (None, 0, None, 0));
        open.sort_unstable_by_key(|span| span.id);

        self.lossy_until_ns = if self.lossy { now_ns.max(self.handled_ns) } else { self.lossy_until_ns };
        let lossy = std::mem::take(&mut self.lossy) || began_ns < self.lossy_until_ns;
        Report {
            batch: Batch { spans, open, lossy, last, ..Batch::empty(self.host, watermark_ns) },
            unseen: std::mem::take(&mut self.unseen),
            gap: None,
            missed_since_ns: self.missed_since_ns.take(),
        }
    }
}
