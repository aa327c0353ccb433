//! Turns a group of shipments into one blob: their batches, and then a head that lists them.

use std::net::IpAddr;
use std::num::NonZeroU16;
use std::ops::Range;

use reqpath_blobs::Part;
use reqpath_catalog::{Arrival, Backlog, BatchArrival, Fingerprints, HostNews, State, Taken};
use reqpath_records::{
    Batch, EncodedBatch, MILLISECOND_NS, Name, REQUEST_NS_MAX, SECOND_NS, ServedByService, Shipment, Span, StreamId,
    WorkerId,
};

/// The agents' credit: batches cut more than this after their owner's horizon stay in their spools. That bounds the
/// ingest log, and makes all agents catch up together. While a slice is open there is no such limit, since it needs the
/// present.
const AHEAD_OF_HORIZON_NS_MAX: i64 = 12 * SECOND_NS;
/// A batch lists the addresses that its host had in about this time before its watermark.
const BATCH_NS: i64 = 250 * MILLISECOND_NS;

pub(crate) struct Parcel {
    shipment: Shipment,
    recalled: Vec<Fingerprints>,
    owner: WorkerId,
    cut_ns_max: i64,
    /// Of the shipment as it was sent: its spans, and the number after its batches that are known to be taken.
    sent_spans: u64,
    next_number: u64,
    /// Of its batches before that number.
    cuts_ns: Vec<i64>,
}

/// The batches of a stream's last shipment that are taken.
pub(crate) struct Last {
    next_number: u64,
    cuts_ns: Vec<i64>,
}

impl Last {
    /// The number after those of a shipment's batches that are among these. A number alone proves nothing, since a
    /// machine that has gone back to a snapshot uses it again.
    fn next_number(&self, batches: &[EncodedBatch]) -> u64 {
        let first_number = self.next_number - self.cuts_ns.len() as u64;
        let cut_ns = |number: u64| self.cuts_ns.get(number.checked_sub(first_number)? as usize).copied();
        batches.iter().rfind(|batch| cut_ns(batch.number) == Some(batch.cut_ns)).map_or(0, |batch| batch.number + 1)
    }
}

impl Parcel {
    /// Leaves out the batches that are known to be taken, so that an agent that timed out on a slow write is answered
    /// without another.
    pub fn new(
        last: Option<&Last>,
        mut shipment: Shipment,
        recalled: Vec<Fingerprints>,
        state: &State,
        now_ns: i64,
    ) -> Self {
        let sent_spans = shipment.batches.iter().map(|batch| u64::from(batch.spans)).sum();
        let next_number = last.map_or(0, |last| last.next_number(&shipment.batches));
        let next_number = shipment.batches.first().map_or(0, |first| first.number).max(next_number);
        let left_out = Vec::from_iter(shipment.batches.extract_if(.., |it| it.number < next_number).map(|it| it.id()));
        shipment.position.iter_mut().for_each(|position| position.after = left_out.last().copied().or(position.after));
        let cuts_ns = left_out.iter().map(|id| id.cut_ns).collect();
        let owner = state.host_partitions.of_host(shipment.host).owner;
        let standing = state.roster.standing(owner);
        let limit_ns = standing.map_or(state.roster.linked_ns(), |it| it.linked_ns) + AHEAD_OF_HORIZON_NS_MAX;
        let limit_ns = if state.live_window().is_some() { i64::MAX } else { limit_ns };
        let limit_ns = state.takes_until_ns(owner).map_or(limit_ns, |until_ns| until_ns.min(limit_ns));
        let limit_ns = limit_ns.min(state.has_room_until_ns(&shipment));
        let part = (Backlog::key(shipment.host), shipment.position.is_some_and(|it| it.overtaken.is_some()));
        let cut_ns_max =
            match standing.is_some_and(|it| it.throttled.contains(&shipment.host) || it.main.held.contains(&part)) {
                true => i64::MIN,
                false if limit_ns < now_ns => limit_ns,
                false => i64::MAX,
            };
        Parcel { shipment, recalled, owner, cut_ns_max, sent_spans, next_number, cuts_ns }
    }
}

/// What a batch says of its host's addresses, which are in order.
struct Sighting {
    host: Name,
    time_ns: i64,
    addresses: Vec<IpAddr>,
    is_last: bool,
}

pub(crate) struct LogObject {
    pub parts: Vec<Part>,
    pub head: Range<u32>,
    /// Batches left to their agents for now.
    pub pushed_back: u64,
    /// In the order of the parcels, what each agent is told once the log object is committed.
    pub next_numbers: Vec<u64>,
    /// What each of its streams then had last.
    pub lasts: Vec<((Name, StreamId), Last)>,
    arrivals: Vec<Arrival>,
    sightings: Vec<Sighting>,
}

impl LogObject {
    /// Each owner's bodies lie together, so that it reads one range.
    pub fn new(parcels: Vec<Parcel>, now_ns: i64) -> Self {
        let (mut arrivals, sightings): (Vec<_>, Vec<_>) = parcels.iter().map(|parcel| arrival(parcel, now_ns)).unzip();
        let mut by_owner: Vec<usize> = (0..parcels.len()).collect();
        by_owner.sort_by_key(|&index| parcels[index].owner);
        let (mut parts, mut offset, mut pushed_back) = (Vec::new(), 0, 0);
        for index in by_owner {
            let (sent, arrived) = (&parcels[index].shipment.batches, &mut arrivals[index].batches);
            pushed_back += (sent.len() - arrived.len()) as u64;
            for (batch, arrived) in sent.iter().zip(arrived) {
                if let Taken::Stored { bytes, .. } = &mut arrived.taken {
                    *bytes = offset..offset + batch.body.len() as u32;
                    offset = bytes.end;
                    parts.push((Some(parcels[index].shipment.host), batch.body.clone()));
                }
            }
        }
        let head = Arrival::encode_all(&arrivals);
        let next_number = |(parcel, arrival): (&Parcel, &Arrival)| {
            arrival.batches.last().map_or(parcel.next_number, |last| last.number.saturating_add(1))
        };
        let next_numbers = parcels.iter().zip(&arrivals).map(next_number).collect();
        let last = |(parcel, arrival): (&Parcel, &Arrival)| {
            let cuts_ns = parcel.cuts_ns.iter().copied().chain(arrival.batches.iter().map(|it| it.cut_ns)).collect();
            Some(((arrival.host, arrival.stream), Last { next_number: arrival.batches.last()?.number + 1, cuts_ns }))
        };
        let lasts = parcels.iter().zip(&arrivals).filter_map(last).collect();
        let range = offset..offset + head.len() as u32;
        parts.push((None, head.into()));
        LogObject {
            parts,
            head: range,
            pushed_back,
            next_numbers,
            lasts,
            arrivals,
            sightings: sightings.into_iter().flatten().collect(),
        }
    }

    /// The workers that own its hosts now.
    pub fn readers(&self, state: &State) -> Vec<WorkerId> {
        let mut readers =
            Vec::from_iter(self.arrivals.iter().map(|arrival| state.host_partitions.of_host(arrival.host).owner));
        readers.sort_unstable();
        readers.dedup();
        readers
    }

    /// What it says of its hosts that the catalog does not know.
    pub fn news(&self, state: &State, now_ns: i64) -> Vec<(Name, HostNews)> {
        let mut news = Vec::new();
        for sightings in self.sightings.chunk_by(|one, next| one.host == next.host) {
            // All are compared with the same state, so only the first of each run that agrees is news.
            let runs = sightings.chunk_by(|one, next| one.addresses == next.addresses && !one.is_last && !next.is_last);
            for Sighting { host, time_ns, addresses, is_last } in runs.map(|run| &run[0]) {
                news.extend(state.hosts.news(*host, *time_ns, addresses, *is_last, now_ns).map(|news| (*host, news)));
            }
        }
        let ended = self.arrivals.iter().filter(|arrival| arrival.report.ended && arrival.report.in_flight == 0);
        news.extend(ended.map(|arrival| (arrival.host, HostNews::Ended(arrival.stream, arrival.report.clone()))));
        news
    }
}

fn arrival(
    Parcel { shipment, recalled, sent_spans, cut_ns_max, .. }: &Parcel,
    now_ns: i64,
) -> (Arrival, Vec<Sighting>) {
    let (mut batches, mut sightings) = (Vec::new(), Vec::new());
    for batch in &shipment.batches {
        let (is_due, mut served) = (batch.cluster_cut_ns() <= *cut_ns_max, ServedByService::default());
        let mut began_ns = i64::MAX;
        let see = |span: &Span| {
            served.count(span);
            began_ns = began_ns.min(span.start_ns);
        };
        let mut opened_ns = i64::MAX;
        let see_open = |span: &Span| opened_ns = opened_ns.min(span.start_ns);
        // Only a batch with no spans can be a greeting, which is never pushed back.
        let read = (is_due || batch.spans == 0).then(|| examine(batch, shipment.host, see, see_open));
        let watermark_ns = read.iter().flatten().next().map_or(i64::MIN, |read| read.watermark_ns);
        let open_for_s =
            NonZeroU16::new((watermark_ns.saturating_sub(opened_ns).clamp(0, REQUEST_NS_MAX) / SECOND_NS) as u16);
        let anchor = read.iter().flatten().find_map(|read| read.anchor);
        let run_began_by_ns = read.iter().flatten().find_map(run_began_by_ns);
        let taken = match read {
            Some(Ok(read)) if read.is_greeting() || is_due => {
                let watermark_ns = read.cluster_watermark_ns();
                let (taken, time_ns) = match read.is_greeting() {
                    true => (Taken::Greeting, batch.cluster_cut_ns()),
                    false => (Taken::Stored { bytes: 0..0, watermark_ns }, watermark_ns.saturating_sub(BATCH_NS)),
                };
                let Batch { host, mut addresses, last: is_last, .. } = read;
                addresses.sort_unstable();
                addresses.dedup();
                sightings.push(Sighting { host, time_ns: time_ns.min(now_ns), addresses, is_last });
                taken
            }
            Some(Err(reason)) => Taken::Refused(reason.into()),
            _ => break,
        };
        let &EncodedBatch { number, spans, cut_ns, cut_offset_ns, .. } = batch;
        batches.push(BatchArrival {
            number,
            spans,
            cut_ns,
            cut_offset_ns,
            taken,
            served,
            began_ns,
            anchor,
            open_for_s,
            run_began_by_ns,
        });
    }
    let (taken, left) = shipment.batches.split_at(batches.len());
    let last_before_more = taken.last().filter(|_| *sent_spans < shipment.report.in_flight);
    let backlog_since_ns = left.first().or(last_before_more).map(EncodedBatch::cluster_cut_ns);
    let Shipment { host, stream, position, .. } = *shipment;
    let (report, finished) = (shipment.report.clone(), shipment.finished.clone());
    let left_out = Some(sent_spans - shipment.batches.iter().map(|batch| u64::from(batch.spans)).sum::<u64>());
    let recalled = Some(recalled.clone());
    (Arrival { host, stream, report, batches, backlog_since_ns, position, left_out, recalled, finished }, sightings)
}

fn run_began_by_ns(batch: &Batch) -> Option<i64> {
    let (coverage, anchor) = (batch.coverage.as_ref().filter(|it| it.from_ns == it.began_ns)?, batch.anchor?);
    Some(coverage.began_ns.saturating_sub(anchor.offset_ns).saturating_add(anchor.uncertainty_ns.max(0)))
}

/// A batch is read in full before it is taken, so that no later stage meets one that it cannot read.
fn examine(
    encoded: &EncodedBatch,
    host: Name,
    see: impl FnMut(&Span),
    see_open: impl FnMut(&Span),
) -> Result<Batch, &'static str> {
    let (batch, spans) = Batch::check_each(&encoded.body, see, see_open).map_err(|cause| cause.reason())?;
    if batch.host != host {
        return Err("wrong_host");
    }
    if spans != encoded.spans as usize {
        return Err("miscounted");
    }
    Ok(batch)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parcel(last: Option<&Last>, numbers: Range<u64>, later_ns: i64) -> Parcel {
        let batch =
            |number| EncodedBatch { number, spans: 1, cut_ns: number as i64 * 10 + later_ns, ..Default::default() };
        let batches = numbers.map(batch).collect();
        let shipment = Shipment::new("h".into(), StreamId(1), Default::default(), batches);
        Parcel::new(last, shipment, Vec::new(), &State::default(), 0)
    }

    #[test]
    fn only_the_very_batches_that_were_taken_are_left_out() {
        let (_, first) = LogObject::new(vec![parcel(None, 2..6, 0)], 0).lasts.remove(0);
        let (_, last) = LogObject::new(vec![parcel(Some(&first), 4..8, 0)], 0).lasts.remove(0);
        let left = |numbers, later_ns| parcel(Some(&last), numbers, later_ns).shipment.batches.len();
        assert_eq!([left(4..5, 0), left(4..8, 0), left(6..9, 0)], [0, 0, 1]);
        assert_eq!([left(4..6, 1), left(6..8, -1), left(0..2, 1)], [2; 3], "these were cut after a revert");
    }
}
