//! The handle through which a source of spans fills the spool.

use std::collections::BTreeMap;
use std::io;
use std::io::ErrorKind::{PermissionDenied, Unsupported};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reqpath_platform::Disk;
use reqpath_records::{
    AGENT_CRASHED, BATCH_ADDRESSES_MAX, Batch, CaptureGap, ClockAnchor, Coverage, EncodedBatch, MILLISECOND_NS,
    NAME_BYTES_MAX, Name, REPORT_ITEMS_MAX, StreamId, StreamReport, TIME_NS_MAX,
};
use tokio::sync::Notify;
use tokio::task::JoinSet;

use crate::clock::{Boot, ClusterTime, Dating, HostClock, Reading, Wobble};
use crate::coverage::Declarer;
use crate::gaps::{Gaps, Reach};
use crate::sender::Sender;
use crate::split::{self, Piece};
use crate::spool::{
    CatchUp, Entry, FinishedStreams, Frame, Log, Place, Queued, Spool, Stream, Tally, WRITE_ERRORS, WRITE_LIMIT,
    Written, add_counts, load_answer, no_answer, recover, since,
};
use crate::{Transport, Urls};

/// With a disk, a backlog beyond this is kept only there.
const MEMORY_BYTES_MAX: u64 = 16 << 20;
/// Of batches that a failing disk did not take. Their buffers may be twice as large, and `deploy/` allows 256 MiB.
pub const UNWRITTEN_BYTES_MAX: u64 = 48 << 20;
/// A smaller backlog is shipped in a few round trips.
const OVERTAKEN_BYTES_MIN: u64 = 512 << 10;
const SEGMENT_BYTES_MAX: u64 = 4 << 20;
/// A disk that syncs a batch in this time can sync the tally too before the next.
const QUICK_WRITE: Duration = Duration::from_millis(60);
/// How often a stream that has ended looks whether a slow disk is ready for the rest.
const LAST_WRITES_PAUSE: Duration = Duration::from_millis(50);

pub struct ShipperConfig {
    pub host: Name,
    pub urls: Urls,
    pub clock: HostClock,
    pub boot: Boot,
    /// Where the spool lives, for this shipper alone. Without one it is in memory, and is lost in a crash.
    pub disk: Option<Arc<dyn Disk>>,
    /// For a source whose spans take a while to reach `ship`, and cannot be made again after a crash.
    pub tally: Option<Arc<Tally>>,
    /// An empty spool takes any one batch, however large.
    pub spool_bytes_max: u64,
    /// Names the stream, so it must differ at each start against the same cluster.
    pub seed: u64,
}

impl ShipperConfig {
    /// The system's clock, a spool of 256 MiB in memory, and a fresh seed.
    pub fn new(host: Name, urls: Urls) -> Self {
        let clock = Arc::new(reqpath_records::wall_ns);
        ShipperConfig {
            host,
            urls,
            clock,
            boot: Boot::unique(),
            disk: None,
            tally: None,
            spool_bytes_max: 256 << 20,
            seed: rand::random(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct ShipperStatus {
    /// Of this start, leaving out what earlier ones left in the spool.
    pub report: StreamReport,
    pub spool_bytes: u64,
    /// Those in flight that are in no file.
    pub unwritten_spans: u64,
    /// Why the latest request failed, if it did.
    pub error: Option<String>,
}

/// Dropping it stops the shipping at once, as a crash would.
pub struct Shipper {
    shared: Arc<Shared>,
    host: Name,
    spool_bytes_max: u64,
    tally: Option<Arc<Tally>>,
    /// The latest counts, which reach the spool with the next batch.
    counts: Mutex<StreamReport>,
    gaps: Mutex<Gaps>,
    tail: tokio::sync::Mutex<Tail>,
    _sender: JoinSet<()>,
}

pub(crate) struct Shared {
    pub state: Mutex<State>,
    pub log: Option<Log>,
    pub clock: HostClock,
    pub boot: Boot,
    pub spooled: Notify,
    pub acknowledged: Notify,
}

pub(crate) struct State {
    pub spool: Spool,
    pub cluster_time: Option<ClusterTime>,
    pub wobble: Wobble,
    /// The running stream begins with a greeting.
    pub has_greeted: bool,
    /// The latest answer took all that was sent, from a cluster that lets a stream overtake another.
    pub may_overtake: bool,
    pub has_stood_still: bool,
    /// The counts of this start's ended streams.
    pub rolled_over: StreamReport,
    pub error: Option<String>,
    pub finished: bool,
}

/// What a source can wait for.
#[derive(Clone, Copy, PartialEq)]
enum Patience {
    None,
    ForDisk,
    ForRoom,
}

/// The moment at which a batch enters the spool.
#[derive(Clone, Copy)]
struct Cut {
    /// Cluster time if there is an anchor, and otherwise the host's.
    time_ns: i64,
    uptime_ns: i64,
    anchor: Option<ClockAnchor>,
}

/// What the previous write left for the next.
#[derive(Default)]
struct Tail {
    serial: u64,
    place: Option<Place>,
    watermark_ns: Option<i64>,
    declarer: Declarer,
    /// Nothing has been captured since this time, which an earlier start reached.
    blind_since: Option<Reach>,
    /// The count of dropped spans that an earlier batch has already owned up to.
    dropped_flagged: u64,
    /// A batch was dropped, perhaps one with no spans but word of a loss.
    lossy: bool,
    disk_is_failing: bool,
    /// The disk does not keep up with a sync for each batch, so nothing waits for it and all goes by way of `catch_up`.
    disk_is_behind: bool,
    catch_up: CatchUp,
    is_in_haste: bool,
}

impl Shipper {
    /// Begins by sending what earlier starts left on the disk.
    pub async fn start(config: ShipperConfig, transport: Arc<dyn Transport>) -> io::Result<Shipper> {
        let ShipperConfig { host, urls, clock, boot, disk, mut tally, mut spool_bytes_max, seed } = config;
        if host.as_str().len() > NAME_BYTES_MAX {
            return Err(io::Error::other(format!("the host's name is longer than {NAME_BYTES_MAX} bytes")));
        }
        let mut log = disk.map(|disk| Log::new(disk, (spool_bytes_max / 8).min(SEGMENT_BYTES_MAX)));
        let recovered = match &log {
            Some(log) => recover(log, boot.id).await,
            None => Ok(Default::default()),
        };
        let is_mistake = |cause: &io::Error| matches!(cause.kind(), Unsupported | PermissionDenied);
        let has_failed = recovered.is_err();
        let mut earlier = match recovered {
            // A node must not hear of a frame that may not last. So the earlier streams and their tally wait for a
            // start at which the disk works, and this one leaves both alone.
            Err(cause) if !is_mistake(&cause) => {
                tracing::error!(%cause, "cannot read the spool; until the next start, batches are kept only in memory");
                (log, tally, spool_bytes_max) = (None, None, spool_bytes_max.min(UNWRITTEN_BYTES_MAX));
                Default::default()
            }
            other => other?,
        };
        let finished = FinishedStreams::load(log.as_ref(), host).await;
        let entry = tally.as_ref().map_or_else(Entry::default, |tally| earlier.latest_tally(tally.entry(), boot.id));
        let lossy = has_failed || earlier.lost_in_crash(entry) > 0;
        if let Some(log) = &log {
            earlier.count_in_crashed_stream(entry, host, log).await;
        }
        let lost = earlier.lost_in_crash(entry);
        let blind_since = earlier.reach(entry);
        let mut random = SmallRng::seed_from_u64(seed ^ host.stable_hash());
        // The clock keeps this stream's files apart from any removed ones that a power loss may bring back.
        let order = earlier
            .next_order
            .max(entry.order.saturating_add(u64::from(tally.is_some())))
            .max((clock() / MILLISECOND_NS).max(0) as u64);
        let run = StreamId(random.random());
        let (mut stream, declarer) = (Stream::new(order, host, run), Declarer::new(boot.id, run.0));
        let of_this_boot = earlier.streams.iter().map(|it| it.dating).rfind(|it| it.boot == Some(boot.id));
        stream.dating = of_this_boot.unwrap_or(Dating { boot: Some(boot.id), ..Dating::default() });
        if stream.dating.time.is_none() {
            stream.dating.time = load_answer(log.as_ref(), boot.id).await;
        }
        stream.first_unsent = Some(0);
        earlier.streams.push(stream);
        let spool = Spool::new(earlier.streams);
        let state = State {
            spool,
            cluster_time: None,
            wobble: Wobble::default(),
            has_greeted: false,
            may_overtake: false,
            has_stood_still: false,
            rolled_over: StreamReport::default(),
            error: None,
            finished: false,
        }
        .into();
        let shared = Arc::new(Shared { state, log, clock, boot, spooled: Notify::new(), acknowledged: Notify::new() });

        let mut sender = JoinSet::new();
        sender.spawn(reqpath_platform::owned(Sender::new(shared.clone(), transport, &urls, random, finished).run()));
        let (counts, tail) = (Mutex::default(), Tail { blind_since, lossy, declarer, ..Tail::default() }.into());
        let shipper =
            Shipper { shared, host, spool_bytes_max, tally, counts, gaps: Mutex::default(), tail, _sender: sender };
        shipper.count_unseen(WRITE_ERRORS, has_failed.into());
        let mut accounted = 0;
        if lost > 0 {
            shipper.count_dropped(AGENT_CRASHED, lost);
            accounted = shipper.commit(&mut *shipper.tail.lock().await, None).await;
        }
        let Reach { watermark_ns, offset_ns, .. } = blind_since.unwrap_or_default();
        shipper.change_tally(|entry| {
            *entry = Entry { order, made: lost, accounted, watermark_ns, offset_ns, synced: (run, 0) }
        });
        Ok(shipper)
    }

    /// The one to count begun spans in. It is the configured one, unless the spool could not be read.
    pub fn tally(&self) -> Option<Arc<Tally>> {
        self.tally.clone()
    }

    /// Tells the cluster at once whose these addresses are, ahead of what earlier starts left. Call it before `ship`.
    pub async fn greet(&self, mut addresses: Vec<IpAddr>) {
        addresses.truncate(BATCH_ADDRESSES_MAX);
        let piece = Piece { spans: 0, body: Batch::greeting(self.host, addresses).encode() };
        let cut = self.cut_now();
        self.shared.state.lock().has_greeted = true;
        self.commit(&mut *self.tail.lock().await, Some((piece, cut))).await;
        self.shared.state.lock().spool.owes_greeting = true;
    }

    /// Returns once the batch is in the spool, or is counted as dropped because that is full. It never waits for the
    /// cluster. Do not cancel it, unless the shipper is dropped too.
    pub async fn ship(&self, batch: Batch) {
        self.take(batch, Patience::ForDisk).await;
    }

    /// Like `ship`, for a source that has its next batch ready and would lose spans while it waited for the disk.
    pub async fn ship_in_haste(&self, batch: Batch) {
        self.take(batch, Patience::None).await;
    }

    /// Like `ship`, but waits for room instead of dropping, for a source that can be paused.
    pub async fn ship_waiting(&self, batch: Batch) {
        self.take(batch, Patience::ForRoom).await;
    }

    /// Spans that were captured but will be in no batch. Like the other counts, they leave with the next batch.
    pub fn count_dropped(&self, reason: &str, spans: u64) {
        let mut counts = self.counts.lock();
        counts.captured += spans;
        add_count(&mut counts.dropped, reason, spans);
    }

    /// Losses that never became spans, since the previous call.
    pub fn count_unseen(&self, reason: &str, amount: u64) {
        add_count(&mut self.counts.lock().unseen, reason, amount);
    }

    /// On the host's clock.
    pub fn note_gap(&self, gap: CaptureGap) {
        self.gaps.lock().note(gap, self.read_clock(), self.cluster_time());
    }

    /// Whether the machine has turned out to have stood still since this was last asked. It may then be one of several
    /// copies, which must not go on to give the same ids to different spans.
    pub fn may_be_a_copy(&self) -> bool {
        std::mem::take(&mut self.shared.state.lock().has_stood_still)
    }

    pub fn status(&self) -> ShipperStatus {
        let mut state = self.shared.state.lock();
        let mut report = state.spool.running().report();
        report.in_flight += state.spool.own_backlog();
        add_counts(&mut report, &state.rolled_over);
        let unwritten_spans = state.spool.running().unwritten_spans;
        ShipperStatus { report, spool_bytes: state.spool.bytes(), unwritten_spans, error: state.error.clone() }
    }

    /// Ends the stream and waits, without limit, until the cluster has all of it and its final counts.
    /// Nothing may be shipped afterwards.
    pub async fn finish(&self) -> StreamReport {
        let mut tail = self.tail.lock().await;
        if !std::mem::replace(&mut self.counts.lock().ended, true) {
            self.end_blindness(&mut tail, (self.shared.clock)());
            self.commit(&mut tail, None).await;
            while self.write_missed(&mut tail).await || tail.disk_is_behind && self.has_unwritten() {
                tokio::time::sleep(if tail.disk_is_behind { LAST_WRITES_PAUSE } else { Duration::ZERO }).await;
            }
        }
        drop(tail);
        self.wait_until(|state| state.finished).await;
        self.change_tally(|entry| (entry.accounted, entry.synced) = (entry.made, Default::default()));
        self.status().report
    }

    async fn take(&self, mut batch: Batch, patience: Patience) {
        let tail = &mut *self.tail.lock().await;
        assert!(!self.counts.lock().ended, "a batch was shipped after `finish`");
        tail.is_in_haste = patience == Patience::None;
        tail.disk_is_behind |= tail.is_in_haste;
        batch.host = self.host;
        batch.lossy |= self.has_dropped_more(tail);
        let (reasons, invalid): (Vec<_>, _) = split::remove_invalid(&mut batch).into_iter().unzip();
        reasons.into_iter().for_each(|reason| self.count_dropped(reason, 1));
        tail.declarer.declare(&mut batch, invalid);
        batch.lossy |= self.has_dropped_more(tail) | std::mem::take(&mut tail.lossy);
        let cut = self.cut_now();
        batch.anchor = cut.anchor;
        self.overtake_backlog(tail, &batch.addresses, cut).await;

        let (watermark_ns, last) = (batch.watermark_ns, batch.last);
        let is_declared = batch.coverage.is_some();
        self.end_blindness(tail, watermark_ns);
        let mut pieces = Vec::new();
        split::encode(batch, tail.watermark_ns.replace(watermark_ns).unwrap_or(i64::MIN), &mut pieces);
        let mut pieces = pieces.into_iter().peekable();
        while let Some(piece) = pieces.peek() {
            let (cost, bytes_max) = (Queued::cost(piece.body.len()), self.spool_bytes_max);
            let has_room = |state: &State| {
                let fits_memory = self.shared.log.is_none() || state.spool.unwritten_bytes() < UNWRITTEN_BYTES_MAX;
                state.spool.bytes() == 0 || (state.spool.bytes() + cost <= bytes_max && fits_memory)
            };
            if patience == Patience::ForRoom {
                self.wait_until(has_room).await;
            } else if !has_room(&self.shared.state.lock()) {
                break;
            }
            self.commit(tail, pieces.next().map(|piece| (piece, cut))).await;
        }

        // Dropping the newest, before it has a number, means that nothing dropped was ever sent.
        if pieces.peek().is_some() {
            for Piece { spans, body } in pieces {
                self.count_dropped("spool_full", spans.into());
                Batch::decode_stored(&body).into_iter().for_each(|dropped| tail.declarer.take_back(dropped));
            }
            self.has_dropped_more(tail);
            tail.lossy = true;
            let mut farewell = Batch { last, ..Batch::empty(self.host, watermark_ns) };
            farewell.coverage = (last && is_declared).then(|| Coverage::since(watermark_ns, watermark_ns, Vec::new()));
            tail.declarer.declare(&mut farewell, Vec::new());
            farewell.lossy = true;
            self.commit(tail, last.then(|| (Piece { spans: 0, body: farewell.encode() }, cut))).await;
        }
        let offset_ns = Reach::new(watermark_ns, cut.anchor).offset_ns;
        self.change_tally(|entry| (entry.watermark_ns, entry.offset_ns) = (watermark_ns, offset_ns));
        self.write_missed(tail).await;
    }

    /// Goes on in a new stream, which is shipped beside a large backlog instead of after it.
    ///
    /// The old one ends with a greeting that has this batch's cut. So whichever way copies of a machine go on from a
    /// snapshot, they differ within the stream that they share, and the cluster looks for the spans that they have in common.
    async fn overtake_backlog(&self, tail: &mut Tail, addresses: &[IpAddr], cut: Cut) {
        // Only the running stream is ever written to.
        let is_written = |tail: &Tail| {
            let lags = tail.disk_is_failing || tail.disk_is_behind || tail.catch_up.is_under_way();
            self.shared.log.is_none() || !lags && !self.has_unwritten()
        };
        let (is_due, room) = {
            let mut state = self.shared.state.lock();
            let is_large = state.spool.should_overtake(OVERTAKEN_BYTES_MIN.min(self.spool_bytes_max / 256));
            let room = self.spool_bytes_max.saturating_sub(state.spool.bytes());
            (std::mem::take(&mut state.may_overtake) && is_large, room)
        };
        if !is_due || !is_written(tail) {
            return;
        }
        let body = Batch { anchor: cut.anchor, ..Batch::greeting(self.host, addresses.to_vec()) }.encode();
        if Queued::cost(body.len()) > room {
            return;
        }
        self.commit(tail, Some((Piece { spans: 0, body }, cut))).await;
        if is_written(tail) {
            let mut state = self.shared.state.lock();
            let (ended, order) = (state.spool.roll_over(), state.spool.running().order);
            add_counts(&mut state.rolled_over, &ended);
            drop(state);
            tail.place = None;
            self.change_tally(|it| {
                *it = Entry {
                    order,
                    made: it.made.saturating_sub(ended.captured),
                    accounted: 0,
                    synced: Default::default(),
                    ..*it
                }
            });
        }
    }

    fn read_clock(&self) -> Reading {
        Reading { host_ns: (self.shared.clock)(), uptime_ns: (self.shared.boot.uptime_ns)() }
    }

    fn cluster_time(&self) -> Option<ClusterTime> {
        self.shared.state.lock().cluster_time
    }

    fn cut_now(&self) -> Cut {
        let Reading { host_ns, uptime_ns } = self.read_clock();
        let State { cluster_time, wobble, .. } = &*self.shared.state.lock();
        let anchor = cluster_time.map(|time| wobble.widen(time.anchor(uptime_ns, host_ns)));
        let time_ns = host_ns.saturating_sub(anchor.map_or(0, |anchor| anchor.offset_ns));
        Cut { time_ns: time_ns.clamp(-TIME_NS_MAX, TIME_NS_MAX), uptime_ns, anchor }
    }

    /// Since this was last asked.
    fn has_dropped_more(&self, tail: &mut Tail) -> bool {
        let dropped = self.counts.lock().dropped.values().sum();
        dropped > std::mem::replace(&mut tail.dropped_flagged, dropped)
    }

    /// Gives a disk that works again, or is merely behind, some of the batches that it lacks. Says whether it took any.
    async fn write_missed(&self, tail: &mut Tail) -> bool {
        let Some(log) = &self.shared.log else { return false };
        let has_written = self.await_catch_up(tail, Duration::ZERO).await;
        if tail.catch_up.is_under_way() || log.is_hung() || tail.disk_is_failing && !tail.disk_is_behind {
            return has_written;
        }
        let (order, frames) = {
            let mut state = self.shared.state.lock();
            let stream = state.spool.running();
            (stream.order, stream.unwritten_frames(tail.serial, log.segment_bytes))
        };
        tail.catch_up.begin(log, order, frames);
        tail.disk_is_behind |= tail.is_in_haste;
        !tail.disk_is_behind && self.await_catch_up(tail, WRITE_LIMIT).await || has_written
    }

    /// Says whether a segment has been written.
    async fn await_catch_up(&self, tail: &mut Tail, limit: Duration) -> bool {
        match tail.catch_up.outcome(limit).await {
            Some(Ok(Written { segment, places, was_slow })) => {
                self.shared.state.lock().spool.running().note_written(segment, places);
                (tail.disk_is_failing, tail.disk_is_behind) = (tail.disk_is_failing && was_slow, was_slow);
                return true;
            }
            Some(Err(cause)) => self.note_write(tail, Err(cause)),
            None if tail.catch_up.is_overdue() && !tail.disk_is_failing => self.note_write(tail, Err(no_answer())),
            None => {}
        }
        false
    }

    fn has_unwritten(&self) -> bool {
        self.shared.state.lock().spool.unwritten_bytes() > 0
    }

    /// Only a batch shows that the source is at work again.
    fn end_blindness(&self, tail: &mut Tail, until_ns: i64) {
        if let Some(reach) = tail.blind_since.take() {
            self.gaps.lock().note_restart(reach, until_ns, self.read_clock(), self.cluster_time());
        }
    }

    fn change_tally(&self, change: impl FnOnce(&mut Entry)) {
        if let Some(tally) = &self.tally {
            tally.change(change);
        }
    }

    /// Writes the counts, and the piece if there is one, and only then lets the sender see them. Says how many
    /// of the stream's spans would still be stored or counted after a crash.
    async fn commit(&self, tail: &mut Tail, piece: Option<(Piece, Cut)>) -> u64 {
        let (gaps, undated_gaps) = self.gaps.lock().report(self.cluster_time());
        let counts = {
            let mut counts = self.counts.lock();
            counts.captured += piece.as_ref().map_or(0, |(piece, _)| u64::from(piece.spans));
            StreamReport { gaps, ..counts.clone() }
        };
        let counts = since(counts, &self.shared.state.lock().rolled_over);
        tail.serial += 1;
        let cut_uptime_ns = piece.as_ref().filter(|(_, cut)| cut.anchor.is_none()).map(|(_, cut)| cut.uptime_ns);
        let (order, mut frame) = {
            let mut state = self.shared.state.lock();
            let stream = state.spool.running();
            let number = stream.next_number();
            let batch = piece.map(|(Piece { spans, body }, cut)| EncodedBatch {
                number,
                spans,
                cut_ns: cut.time_ns,
                cut_offset_ns: 0,
                body,
            });
            (stream.order, stream.frame(tail.serial, counts.clone(), batch))
        };
        (frame.cut_uptime_ns, frame.undated_gaps) = (cut_uptime_ns, undated_gaps);
        frame.begun = self.tally.as_ref().map(|it| it.entry()).filter(|it| it.order == order).map(|it| it.made);
        let began = tokio::time::Instant::now();
        let (mut safe_spans, mut synced) = (counts.captured, Some((frame.shipment.stream, counts.captured)));
        if let Some(log) = &self.shared.log
            && !self.write(tail, log, order, &frame).await
        {
            // What waits only in memory would go with a crash, and so would a count that no node has heard.
            let heard = self.shared.state.lock().spool.running().confirmed_drops();
            (safe_spans, synced) = (frame.shipment.report.acknowledged + heard, None);
        }
        if let Some(tally) = &self.tally {
            // Until the new stream takes the tally over, it must still tell of the old one.
            tally.change(|entry| {
                if entry.order == order {
                    (entry.accounted, entry.synced) = (entry.accounted.max(safe_spans), synced.unwrap_or(entry.synced));
                }
            });
            let has_backlog = frame.next_number - frame.first_number > 2 && counts.captured != tally.durable_spans();
            if counts.ended || has_backlog && synced.is_some() && began.elapsed() < QUICK_WRITE {
                tally.sync();
            }
        }

        let mut state = self.shared.state.lock();
        let only_on_disk = tail.place.is_some() && state.spool.bytes() > MEMORY_BYTES_MAX;
        let stream = state.spool.running();
        (stream.counts, stream.undated_gaps) = (counts, undated_gaps);
        if let Some(batch) = frame.shipment.batches.pop() {
            let body_bytes = batch.body.len();
            let batch = if only_on_disk { EncodedBatch { body: Bytes::new(), ..batch } } else { batch };
            stream.push(Queued { batch, body_bytes, place: tail.place.clone(), cut_uptime_ns });
        }
        self.shared.spooled.notify_one();
        safe_spans
    }

    /// Says whether the frame is on the disk.
    async fn write(&self, tail: &mut Tail, log: &Log, order: u64, frame: &Frame) -> bool {
        let has_batch = !frame.shipment.batches.is_empty();
        if tail.disk_is_behind && (has_batch || tail.catch_up.is_under_way() || self.has_unwritten()) {
            self.count_unseen(WRITE_ERRORS, tail.disk_is_failing.into());
            tail.place = None;
            return false;
        }
        let written = match has_batch {
            true => log.append(order, frame, tail.place.take()).await.map(|place| tail.place = Some(place)),
            false => log.write_counts(order, frame).await,
        };
        self.note_write(tail, written);
        !tail.disk_is_failing
    }

    /// A host whose disk is full is one worth tracing, so shipping goes on from memory.
    fn note_write(&self, tail: &mut Tail, written: io::Result<()>) {
        if let Err(cause) = &written {
            self.count_unseen(WRITE_ERRORS, 1);
            if !tail.disk_is_failing {
                tracing::error!(%cause, "cannot write the spool; batches are kept in memory until that works again");
            }
        }
        tail.disk_is_failing = written.is_err();
        tail.disk_is_behind = written.is_err_and(|cause| cause.kind() == io::ErrorKind::TimedOut);
    }

    async fn wait_until(&self, done: impl Fn(&State) -> bool) {
        loop {
            let acknowledged = self.shared.acknowledged.notified();
            if done(&self.shared.state.lock()) {
                return;
            }
            acknowledged.await;
        }
    }
}

/// Reasons past the limit of a report share one count.
fn add_count(counts: &mut BTreeMap<Name, u64>, reason: &str, amount: u64) {
    if amount > 0 {
        let reason = Name::new(&reason[..reason.floor_char_boundary(NAME_BYTES_MAX)]);
        let has_place = counts.contains_key(&reason) || counts.len() < REPORT_ITEMS_MAX - 1;
        *counts.entry(if has_place { reason } else { Name::new("other") }).or_default() += amount;
    }
}
