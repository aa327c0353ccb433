//! One start's batches and counts.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reqpath_records::{
    BatchId, ClockAnchor, EncodedBatch, Name, SHIPMENT_BATCHES_MAX, Shipment, StreamId, StreamReport,
};

use super::Place;
use super::frame::Frame;
use crate::clock::Dating;
use crate::gaps::Undated;

/// What a batch costs beyond its body, on disk or in memory, roughly.
const BATCH_OVERHEAD_BYTES: u64 = 160;

pub(crate) struct Stream {
    /// Its place among the streams of this spool, which names its files.
    pub order: u64,
    pub host: Name,
    pub id: StreamId,
    /// As last written to disk, so that a crash never takes back a count that a node has heard.
    pub counts: StreamReport,
    pub undated_gaps: Option<Undated>,
    /// The report that a node last answered.
    pub confirmed: Option<StreamReport>,
    pub alias: Option<Alias>,
    pub dating: Dating,
    /// Its last acknowledged batch, if that is known.
    pub after: Option<BatchId>,
    /// The number of the first batch that is not acknowledged.
    pub first_number: u64,
    /// And of the first that has been in no shipment. `None` if an earlier run may have sent any.
    pub first_unsent: Option<u64>,
    /// What the disk says of that.
    pub(super) noted_unsent: Option<u64>,
    /// Its files of batches, oldest first, each with the number that follows its last batch.
    pub segments: VecDeque<(u64, u64)>,
    /// Of the batches that are in no file.
    pub unwritten_bytes: u64,
    pub unwritten_spans: u64,
    queue: VecDeque<Queued>,
    bytes: u64,
    in_flight: u64,
}

pub(crate) struct Queued {
    /// The body is empty if it is only on disk.
    pub batch: EncodedBatch,
    pub body_bytes: usize,
    pub place: Option<Place>,
    /// When it was cut, if it has no anchor. Its `cut_ns` is then the host's own time.
    pub cut_uptime_ns: Option<i64>,
}

/// What is left to do to a batch's body before it leaves.
pub(crate) struct Preparation {
    pub read_from: Option<Place>,
    pub anchor: Option<ClockAnchor>,
}

/// The name that release 0.1.0 gave a stream which its cluster had forgotten. Numbers and counts start again from these.
#[derive(Clone)]
pub(crate) struct Alias {
    pub id: StreamId,
    pub first_number: u64,
    pub counts: StreamReport,
}

impl Queued {
    pub fn cost(body_bytes: usize) -> u64 {
        body_bytes as u64 + BATCH_OVERHEAD_BYTES
    }

    fn unwritten_bytes(&self) -> u64 {
        if self.place.is_none() { Queued::cost(self.body_bytes) } else { 0 }
    }

    fn unwritten_spans(&self) -> u64 {
        if self.place.is_none() { self.batch.spans.into() } else { 0 }
    }
}

impl Stream {
    pub fn new(order: u64, host: Name, id: StreamId) -> Self {
        let (counts, confirmed, alias, segments, unwritten_bytes, queue) = Default::default();
        Stream {
            order,
            host,
            id,
            counts,
            undated_gaps: None,
            confirmed,
            alias,
            dating: Dating::default(),
            after: None,
            first_number: 0,
            first_unsent: None,
            noted_unsent: None,
            segments,
            unwritten_bytes,
            unwritten_spans: 0,
            queue,
            bytes: 0,
            in_flight: 0,
        }
    }

    /// Its last cut names it, so that copies of a machine name theirs differently.
    pub fn successor_id(&self) -> StreamId {
        let seed = self.id.0 ^ self.last_waiting().map_or(0, |last| last.cut_ns) as u64;
        StreamId(SmallRng::seed_from_u64(seed).random())
    }

    pub fn successor(&self) -> Stream {
        Stream {
            dating: self.dating,
            first_unsent: Some(0),
            ..Stream::new(self.order + 1, self.host, self.successor_id())
        }
    }

    pub fn last_waiting(&self) -> Option<BatchId> {
        self.queue.back().map(|last| last.batch.id())
    }

    pub fn in_flight(&self) -> u64 {
        self.in_flight
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn next_number(&self) -> u64 {
        self.first_number + self.queue.len() as u64
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// For a stream that has no batches yet.
    pub fn restore(&mut self, batches: Vec<Queued>) {
        batches.iter().for_each(|queued| self.charge(queued));
        self.queue = batches.into();
    }

    fn charge(&mut self, queued: &Queued) {
        self.bytes += Queued::cost(queued.body_bytes);
        self.unwritten_bytes += queued.unwritten_bytes();
        self.unwritten_spans += queued.unwritten_spans();
        self.in_flight += u64::from(queued.batch.spans);
    }

    pub fn push(&mut self, queued: Queued) {
        self.charge(&queued);
        if let Some(place) = &queued.place {
            self.segments.pop_back_if(|&mut (segment, _)| segment == place.segment);
            self.segments.push_back((place.segment, queued.batch.number + 1));
        }
        self.queue.push_back(queued);
    }

    pub fn report(&self) -> StreamReport {
        balance(self.counts.clone(), self.in_flight)
    }

    /// The dropped spans that a node has heard of.
    pub fn confirmed_drops(&self) -> u64 {
        self.confirmed.as_ref().map_or(0, |report| report.dropped.values().sum())
    }

    /// What to write to disk before `counts`, and the batch if there is one, may be sent.
    pub fn frame(&self, serial: u64, counts: StreamReport, batch: Option<EncodedBatch>) -> Frame {
        let report = balance(counts, self.in_flight + batch.as_ref().map_or(0, |batch| batch.spans.into()));
        let next_number = self.next_number() + u64::from(batch.is_some());
        let shipment = Shipment::new(self.host, self.id, report, batch.into_iter().collect());
        Frame {
            dating: self.dating,
            undated_gaps: self.undated_gaps,
            ..Frame::new(serial, self.first_number..next_number, shipment)
        }
    }

    /// The oldest run of batches that are in no file, up to about `bytes_max`, each with the stream's present state.
    pub fn unwritten_frames(&self, serial: u64, bytes_max: u64) -> Vec<Frame> {
        let mut bytes = 0;
        let queue = self.queue.range(..if self.unwritten_bytes == 0 { 0 } else { self.queue.len() });
        let run = queue.skip_while(|queued| queued.place.is_some()).take_while(|queued| {
            let has_room = bytes <= bytes_max;
            bytes += queued.unwritten_bytes();
            has_room && queued.place.is_none()
        });
        let frame = |queued: &Queued| {
            let mut frame = self.frame(serial, self.counts.clone(), None);
            frame.shipment.batches.push(queued.batch.clone());
            Frame { cut_uptime_ns: queued.cut_uptime_ns, ..frame }
        };
        run.map(frame).collect()
    }

    /// The batches from the one that names this segment on are now in it, and leave memory.
    pub fn note_written(&mut self, segment: u64, places: Vec<Place>) {
        let index = self.segments.partition_point(|&(earlier, _)| earlier < segment);
        self.segments.insert(index, (segment, segment + places.len() as u64));
        for (number, place) in (segment..).zip(places) {
            let index = number.checked_sub(self.first_number);
            if let Some(queued) = index.and_then(|index| self.queue.get_mut(index as usize)) {
                self.unwritten_bytes -= queued.unwritten_bytes();
                self.unwritten_spans -= queued.unwritten_spans();
                (queued.place, queued.batch.body) = (Some(place), Bytes::new());
            }
        }
    }

    /// The oldest batches within `bytes_max`, but at least one.
    pub fn shipment(&self, bytes_max: usize) -> (Shipment, Vec<Preparation>) {
        let mut bytes = 0;
        let chosen = self.queue.iter().take(SHIPMENT_BATCHES_MAX).enumerate().take_while(|(index, queued)| {
            bytes += queued.body_bytes;
            *index == 0 || bytes <= bytes_max
        });
        let (batches, preparations) = chosen.map(|(_, queued)| self.on_the_wire(queued)).unzip();
        let (stream, mut report) = match &self.alias {
            Some(alias) => (alias.id, since(self.report(), &alias.counts)),
            None => (self.id, self.report()),
        };
        self.undated_gaps.into_iter().for_each(|undated| undated.date(&mut report.gaps, self.dating));
        (Shipment::new(self.host, stream, report, batches), preparations)
    }

    fn on_the_wire(&self, Queued { batch, place, cut_uptime_ns, .. }: &Queued) -> (EncodedBatch, Preparation) {
        let anchor = cut_uptime_ns.map(|uptime_ns| self.dating.anchor(uptime_ns, batch.cut_ns));
        let (number, cut_offset_ns) = (batch.number - self.number_base(), anchor.map_or(0, |it| it.offset_ns));
        let read_from = place.clone().filter(|_| batch.body.is_empty());
        (EncodedBatch { number, cut_offset_ns, ..batch.clone() }, Preparation { read_from, anchor })
    }

    /// When its oldest waiting batch was cut, in cluster time. Damaged batches have no time.
    pub fn first_cut_ns(&self) -> Option<i64> {
        self.queue.iter().find(|queued| queued.body_bytes > 0).map(|first| self.on_the_wire(first).0.cluster_cut_ns())
    }

    /// On the host's clock.
    pub fn last_undated_cut_ns(&self) -> Option<i64> {
        self.queue.iter().rfind(|queued| queued.cut_uptime_ns.is_some()).map(|queued| queued.batch.cut_ns)
    }

    /// Takes a number as the cluster counts.
    pub fn acknowledge(&mut self, next_number: u64) {
        let next_number = next_number.saturating_add(self.number_base());
        while let Some(queued) = self.queue.pop_front_if(|queued| queued.batch.number < next_number) {
            self.first_number += 1;
            self.after = (self.alias.is_none() && queued.body_bytes > 0).then(|| queued.batch.id());
            self.bytes -= Queued::cost(queued.body_bytes);
            self.unwritten_bytes -= queued.unwritten_bytes();
            self.unwritten_spans -= queued.unwritten_spans();
            self.in_flight -= u64::from(queued.batch.spans);
        }
    }

    /// The last segment stays, because it holds the latest counts.
    pub fn take_spent_segments(&mut self) -> Vec<u64> {
        let spent = self.segments.iter().take_while(|&&(_, end)| end <= self.first_number).count();
        self.segments.drain(..spent.min(self.segments.len().saturating_sub(1))).map(|(segment, _)| segment).collect()
    }

    fn number_base(&self) -> u64 {
        self.alias.as_ref().map_or(0, |alias| alias.first_number)
    }
}

fn balance(counts: StreamReport, in_flight: u64) -> StreamReport {
    let acknowledged = counts.captured.saturating_sub(counts.dropped.values().sum::<u64>() + in_flight);
    StreamReport { acknowledged, in_flight, ..counts }
}

pub(crate) fn add_counts(total: &mut StreamReport, more: &StreamReport) {
    total.captured += more.captured;
    total.gaps.extend(&more.gaps);
    for (total, more) in [(&mut total.dropped, &more.dropped), (&mut total.unseen, &more.unseen)] {
        more.iter().for_each(|(&reason, count)| *total.entry(reason).or_default() += count);
    }
    *total = balance(total.clone(), total.in_flight);
}

pub(crate) fn since(report: StreamReport, base: &StreamReport) -> StreamReport {
    let growth = |now: &BTreeMap<Name, u64>, then: &BTreeMap<Name, u64>| {
        let all = now.iter().map(|(&reason, count)| (reason, count.saturating_sub(*then.get(&reason).unwrap_or(&0))));
        all.filter(|&(_, count)| count > 0).collect()
    };
    StreamReport {
        captured: report.captured.saturating_sub(base.captured),
        acknowledged: report.acknowledged.saturating_sub(base.acknowledged),
        dropped: growth(&report.dropped, &base.dropped),
        unseen: growth(&report.unseen, &base.unseen),
        gaps: report.gaps.iter().copied().filter(|gap| !base.gaps.contains(gap)).collect(),
        ..report
    }
}
