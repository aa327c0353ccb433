//! Cuts a source's spans into batches, and keeps count of what the source missed. It knows nothing of packets.

use reqpath_records::{Batch, Coverage, Loss, Name, Span};

use crate::{Report, Unseen};

/// A batch is cut early once this many spans wait.
pub const WAITING_SPANS_MAX: usize = 25_000;

pub(crate) struct Cutter {
    host: Name,
    /// Ended, but not yet behind the watermark.
    pub waiting: Vec<Span>,
    reported_spans: usize,
    watermark_ns: i64,
    unseen: Unseen,
    /// From when the source has seen everything. A file has since its first event.
    began_ns: Option<i64>,
    /// Something was lost since the last cut, at a time that is not known.
    lossy: bool,
    /// The watermark lags, so each is in every batch until it has passed.
    losses: Vec<Loss>,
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
            began_ns: None,
            lossy: false,
            losses: Vec::new(),
            missed_since_ns: None,
            handled_ns: i64::MIN,
        }
    }

    #[cfg(target_os = "linux")]
    pub fn begin(&mut self, time_ns: i64) {
        self.began_ns = Some(time_ns);
    }

    /// The source is about to handle an event of this time.
    pub fn advance(&mut self, time_ns: i64) {
        self.handled_ns = time_ns;
        self.began_ns.get_or_insert(time_ns);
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

    /// For a loss whose time or place is known. It counts nothing.
    pub fn declare(&mut self, loss: Loss) {
        let goes_on = |last: &&mut Loss| {
            (last.instance, last.connection) == (loss.instance, loss.connection)
                && (last.from_ns..=last.until_ns).contains(&loss.from_ns)
        };
        match self.losses.last_mut().filter(goes_on) {
            Some(last) => last.until_ns = last.until_ns.max(loss.until_ns),
            None => self.losses.push(loss),
        }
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
        let from_ns = std::mem::replace(&mut self.watermark_ns, watermark_ns);
        let later = self.waiting.extract_if(.., |span| span.last_ns() >= watermark_ns).collect();
        let mut spans = std::mem::replace(&mut self.waiting, later);
        self.reported_spans += spans.len();
        spans.sort_unstable_by_key(|span| (span.last_ns(), span.id));
        open.extend(&self.waiting);
        open.retain(|span| span.start_ns < watermark_ns);
        open.iter_mut().for_each(|span| *span = span.reopened());
        open.sort_unstable_by_key(|span| span.id);

        let began_ns = self.began_ns.unwrap_or(watermark_ns);
        if std::mem::take(&mut self.lossy) {
            let since_ns = self.missed_since_ns.map_or(from_ns, |since_ns| since_ns.min(from_ns)).max(began_ns);
            self.declare(Loss::of_host(since_ns, now_ns.max(self.handled_ns).max(since_ns)));
        }
        let lossy = self.losses.iter().any(|loss| loss.instance.is_none() && loss.connection.is_none());
        let coverage = Some(Coverage::since(began_ns, from_ns, self.losses.clone()));
        self.losses.retain(|loss| loss.until_ns > watermark_ns);
        Report {
            unnamed_routes: Vec::new(),
            batch: Batch { spans, open, lossy, last, coverage, ..Batch::empty(self.host, watermark_ns) },
            unseen: std::mem::take(&mut self.unseen),
            gap: None,
            missed_since_ns: self.missed_since_ns.take(),
        }
    }
}
