//! Rebuilds the streams that earlier starts left on disk.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use reqpath_records::{AGENT_CRASHED, Batch, EncodedBatch, Name, StreamReport};

use super::frame::Frame;
use super::log::{ALIAS, FOLDER, UNSENT, VERSION, WRITE_ERRORS};
use super::{Alias, Entry, Log, Note, Place, Queued, Stream};
use crate::clock::{Dating, Reading};
use crate::gaps::Reach;

#[derive(Default)]
pub(crate) struct Recovered {
    pub streams: Vec<Stream>,
    pub next_order: u64,
    /// Of the latest batch, with its stream's order.
    reach: Option<(u64, Reach)>,
    /// The last stream's tally, as of its last write.
    begun: Option<u64>,
}

impl Recovered {
    /// The tally's own file is not synced, so after a power loss it may be behind the spool.
    pub fn latest_tally(&self, tally: Entry, boot: u64) -> Entry {
        match self.streams.last().filter(|stream| stream.dating.boot != Some(boot)).zip(self.begun) {
            Some((stream, begun)) if stream.order == tally.order => Entry { made: tally.made.max(begun), ..tally },
            Some((stream, made)) if stream.order > tally.order => {
                Entry { order: stream.order, made, accounted: 0, synced: Default::default(), ..tally }
            }
            _ => tally,
        }
    }

    /// By the later of the spool and the tally. Only streams' orders compare, as a clock may be set between starts.
    pub fn reach(&self, Entry { order, watermark_ns, offset_ns, .. }: Entry) -> Option<Reach> {
        let is_latest = |&(its_order, reach): &(u64, Reach)| {
            watermark_ns == 0
                || watermark_ns == reach.watermark_ns
                || (its_order, reach.watermark_ns) > (order, watermark_ns)
        };
        let tallied = (watermark_ns != 0).then_some(Reach { watermark_ns, offset_ns, clock: None });
        self.reach.filter(is_latest).map(|(_, reach)| reach).or(tallied)
    }

    /// Spans that the previous start made but neither spooled nor counted.
    pub fn lost_in_crash(&self, tally: Entry) -> u64 {
        let captured = match self.streams.last() {
            // A later start has counted them, and crashed before it took the tally over.
            Some(stream) if stream.order > tally.order => return 0,
            Some(stream) if stream.order == tally.order => stream.counts.captured,
            _ => 0,
        };
        tally.made.saturating_sub(tally.accounted.max(captured))
    }

    /// Counts those spans in the stream that made them, if its counts on the disk are whole and can be added to. This
    /// may be an old copy of the disk, and only there can the cluster set them against what the original has shipped.
    pub async fn count_in_crashed_stream(&mut self, mut tally: Entry, host: Name, log: &Log) {
        let is_damaged = self.find_damaged_end(tally, host);
        if is_damaged {
            (tally.made, tally.accounted) = (tally.made.max(tally.synced.1), 0);
        }
        let lost = self.lost_in_crash(tally);
        let is_whole = |stream: &&mut Stream| stream.order == tally.order && stream.counts.captured >= tally.accounted;
        let Some(stream) = self.streams.last_mut().filter(is_whole).filter(|_| lost > 0) else { return };
        let mut counts = stream.counts.clone();
        counts.captured += lost;
        *counts.dropped.entry(AGENT_CRASHED.into()).or_default() += lost;
        if log.write_counts(stream.order, &stream.frame(u64::MAX, counts.clone(), None)).await.is_ok() || is_damaged {
            stream.counts = counts;
        }
    }

    /// An answer dates its boot's earlier streams, but only the stream that had it writes it down.
    fn share_answers(&mut self) {
        let mut later = Dating::default();
        for Stream { dating, .. } in self.streams.iter_mut().rev().filter(|it| it.dating.boot.is_some()) {
            dating.time = dating.time.or(later.time.filter(|_| later.boot == dating.boot));
            later = *dating;
        }
    }

    /// Whether the last stream's files lack frames that were synced. One of which nothing is left is made again.
    fn find_damaged_end(&mut self, Entry { order, synced: (id, synced), .. }: Entry, host: Name) -> bool {
        if synced > 0 && self.streams.last().is_none_or(|stream| stream.order < order) {
            self.streams.push_mut(Stream::new(order, host, id)).counts.ended = true;
        }
        let is_damaged = self.streams.last().is_some_and(|it| it.order == order && it.counts.captured < synced);
        if is_damaged {
            tracing::error!("the end of the spool is damaged; its unshipped spans count as dropped");
        }
        is_damaged
    }
}

#[derive(Default)]
struct Found {
    latest: Option<Frame>,
    alias: Option<Alias>,
    noted_unsent: Option<u64>,
    /// A quiet host's spool holds over a million, so this becomes the stream's queue without a copy.
    batches: Vec<Queued>,
    segments: Vec<u64>,
    /// The number that follows each one's last batch. A write that hung and landed late leaves batches in two.
    ends: BTreeMap<u64, u64>,
    /// Some frame was written while later batches waited in memory.
    was_behind: bool,
    /// Some batch has neither an anchor nor a trailer.
    lacks_uptimes: bool,
}

pub(crate) async fn recover(log: &Log, boot: u64) -> io::Result<Recovered> {
    let mut found: BTreeMap<u64, Found> = BTreeMap::new();
    for (name, _) in log.disk.list(FOLDER).await? {
        let path = format!("{FOLDER}/{name}");
        let failed = |cause: io::Error| io::Error::new(cause.kind(), format!("{path}: {cause}"));
        let [order, part, version] = name.split('.').collect::<Vec<_>>()[..] else { continue };
        let Ok(order) = order.parse::<u64>() else { continue };
        if version != VERSION {
            return Err(failed(io::Error::new(
                io::ErrorKind::Unsupported,
                "this release does not know the file's format",
            )));
        }
        // A kill may have left a frame unsynced, and once a node hears of it a power loss must not take it back.
        log.disk.sync(&path).await.map_err(failed)?;
        let file = log.disk.read(&path).await.map_err(failed)?;
        let (stream, frames) = (found.entry(order).or_default(), Frame::scan(&file));
        if part == UNSENT {
            stream.noted_unsent = Note::decode(&file);
        } else if frames.is_empty() {
            // A torn last segment would be kept in place of the one before, which holds the latest counts.
            log.remove(order, part).await;
        } else {
            stream.add_file(part, frames);
        }
    }

    let mut recovered = Recovered::default();
    for (order, mut found) in found {
        recovered.next_order = order.saturating_add(1);
        found.batches.sort_unstable_by_key(number_of);
        found.batches.dedup_by_key(|queued| number_of(queued));
        recovered.reach = found.reach(log, order, boot).await.map(|reach| (order, reach)).or(recovered.reach);
        match found.latest.take() {
            Some(latest) => {
                recovered.begun = latest.begun;
                recovered.streams.push(found.into_stream(order, latest));
            }
            None => log.remove_stream(order, found.segments).await,
        }
    }
    recovered.share_answers();
    Ok(recovered)
}

fn number_of(queued: &Queued) -> u64 {
    queued.batch.number
}

impl Found {
    /// Of its last batch, unless that is a greeting or damaged.
    async fn reach(&self, log: &Log, order: u64, boot: u64) -> Option<Reach> {
        let (last, dating) = (self.batches.last()?, self.latest.as_ref()?.dating);
        let batch =
            Batch::decode(&log.read_body(order, last.place.clone()?).await).ok().filter(|it| !it.is_greeting())?;
        let uptime_ns = last.cut_uptime_ns.filter(|_| !self.lacks_uptimes);
        let clock = uptime_ns.map(|uptime_ns| Reading { uptime_ns, host_ns: last.batch.cut_ns });
        let anchor = batch.anchor.or(dating.time.zip(clock).map(|(time, it)| time.anchor(it.uptime_ns, it.host_ns)));
        Some(Reach { clock: clock.filter(|_| dating.boot == Some(boot)), ..Reach::new(batch.watermark_ns, anchor) })
    }

    fn add_file(&mut self, part: &str, frames: Vec<(Frame, Range<u64>)>) {
        let segment = part.parse().ok();
        self.segments.extend(segment);
        for (mut frame, range) in frames {
            if part == ALIAS {
                let Frame { first_number, shipment, .. } = frame;
                self.alias = Some(Alias { id: shipment.stream, first_number, counts: shipment.report });
                continue;
            }
            if let (Some(segment), Some(batch)) = (segment, frame.shipment.batches.pop()) {
                self.ends.insert(segment, batch.number.saturating_add(1));
                self.was_behind |= batch.number.saturating_add(1) < frame.next_number;
                let (body_bytes, place) = (batch.body.len(), Some(Place { segment, range }));
                let cut_uptime_ns = frame.cut_uptime_ns.or((Batch::has_anchor(&batch.body) == Ok(false)).then_some(0));
                self.lacks_uptimes |= cut_uptime_ns != frame.cut_uptime_ns;
                let batch = EncodedBatch { body: Bytes::new(), ..batch };
                self.batches.push(Queued { batch, body_bytes, place, cut_uptime_ns });
            }
            if self.latest.as_ref().is_none_or(|latest| latest.serial < frame.serial) {
                self.latest = Some(frame);
            }
        }
    }

    /// A damaged batch keeps its number and an empty body, so that the cluster counts its spans as refused. But where
    /// writes have failed or lagged, the missing batches never reached the disk and went with the crash.
    fn into_stream(mut self, order: u64, latest: Frame) -> Stream {
        let Frame { first_number, next_number, mut shipment, dating, undated_gaps, .. } = latest;
        let after = self.batches.iter().map(|found| found.batch.id()).find(|id| id.number + 1 == first_number);
        let waiting = first_number..next_number.max(first_number);
        self.batches.retain(|found| waiting.contains(&found.batch.number));
        let spans_found: u64 = self.batches.iter().map(|found| u64::from(found.batch.spans)).sum();
        let mut spans_missing = shipment.report.in_flight.saturating_sub(spans_found);
        let has_failed = shipment.report.unseen.contains_key(&WRITE_ERRORS.into());
        if spans_missing > 0 && (self.was_behind || has_failed) {
            *shipment.report.dropped.entry(AGENT_CRASHED.into()).or_default() += std::mem::take(&mut spans_missing);
        }
        let missing: Vec<_> =
            waiting.filter(|number| self.batches.binary_search_by_key(number, number_of).is_err()).collect();
        self.batches.extend(missing.iter().map(|&number| {
            let spans = if Some(&number) == missing.last() { spans_missing as u32 } else { 0 };
            let batch = EncodedBatch { number, spans, ..EncodedBatch::default() };
            Queued { batch, body_bytes: 0, place: None, cut_uptime_ns: None }
        }));
        self.batches.sort_unstable_by_key(number_of);

        let mut stream = Stream::new(order, shipment.host, shipment.stream);
        stream.counts = StreamReport { ended: true, ..shipment.report };
        (stream.first_number, stream.undated_gaps) = (first_number, undated_gaps);
        // A disk that failed may have missed a later note.
        stream.noted_unsent = self.noted_unsent.filter(|&noted| noted >= first_number && !has_failed);
        stream.first_unsent = stream.noted_unsent;
        stream.restore(self.batches);
        self.segments.sort_unstable();
        let ends = self.segments.iter().skip(1).copied().chain([next_number]);
        let end = |(segment, end): (u64, u64)| (segment, end.max(self.ends.get(&segment).copied().unwrap_or(0)));
        stream.segments = self.segments.iter().copied().zip(ends).map(end).collect();
        (stream.dating, stream.after) =
            (if self.lacks_uptimes { Dating::default() } else { dating }, after.filter(|_| self.alias.is_none()));
        stream.alias = self.alias;
        // Batches from before an alias began were acknowledged, though no frame may say so yet.
        stream.acknowledge(0);
        stream
    }
}
