//! Turns a group of shipments into one blob's bodies and one catalog entry.

use bytes::Bytes;
use rayon::prelude::*;
use reqpath_blobs::NewBlob;
use reqpath_catalog::{Arrival, BatchArrival, Host, Ingest, Taken};
use reqpath_platform::NodeId;
use reqpath_records::{Batch, EncodedBatch, Name, Shipment};

pub(crate) struct Parcel {
    shipment: Shipment,
    owner: Option<NodeId>,
    /// Spans in the shipment as it was sent.
    sent_spans: u64,
}

impl Parcel {
    /// Leaves out batches that are known to be taken, so that an agent that timed out on a slow write is answered
    /// without another.
    pub fn new(host: Option<&Host>, mut shipment: Shipment) -> Self {
        let sent_spans = shipment.batches.iter().map(|batch| u64::from(batch.spans)).sum();
        let next_number = host.map_or(0, |host| host.next_number(shipment.stream));
        shipment.batches.retain(|batch| batch.number >= next_number);
        Parcel { shipment, owner: host.and_then(|host| host.owner), sent_spans }
    }
}

pub(crate) struct Pack {
    pub bodies: Vec<Bytes>,
    /// Batches left to their agents for now.
    pub pushed_back: u64,
    /// In the order of the parcels, each with the time that its first batch was cut.
    arrivals: Vec<(Arrival, Option<i64>)>,
}

impl Pack {
    /// Takes the batches cut up to `cut_ns_max`. Each owner's bodies lie together, so that it reads one range.
    pub fn new(parcels: Vec<Parcel>, cut_ns_max: i64) -> Self {
        let mut arrivals: Vec<_> = parcels.par_iter().map(|parcel| arrival(parcel, cut_ns_max)).collect();
        let mut by_owner: Vec<usize> = (0..parcels.len()).collect();
        by_owner.sort_by_key(|&index| parcels[index].owner);
        let (mut bodies, mut offset, mut pushed_back) = (Vec::new(), 0, 0);
        for index in by_owner {
            let (sent, arrived) = (&parcels[index].shipment.batches, &mut arrivals[index].batches);
            pushed_back += (sent.len() - arrived.len()) as u64;
            for (batch, arrived) in sent.iter().zip(arrived) {
                if let Taken::Stored { bytes, .. } = &mut arrived.taken {
                    *bytes = offset..offset + batch.body.len() as u32;
                    offset = bytes.end;
                    bodies.push(batch.body.clone());
                }
            }
        }
        let first_cuts = parcels.iter().map(|parcel| parcel.shipment.batches.first().map(|batch| batch.cut_ns));
        Pack { bodies, pushed_back, arrivals: arrivals.into_iter().zip(first_cuts).collect() }
    }

    pub fn into_command(self, blob: Option<NewBlob>) -> Ingest {
        Ingest { blob, arrivals: self.arrivals.into_iter().map(|(arrival, _)| arrival).collect() }
    }

    /// The entry for when the bodies could not be written: every batch is still its agent's.
    pub fn into_reports(self) -> Ingest {
        let report = |(arrival, backlog_since_ns)| Arrival { batches: Vec::new(), backlog_since_ns, ..arrival };
        Ingest { blob: None, arrivals: self.arrivals.into_iter().map(report).collect() }
    }
}

fn arrival(Parcel { shipment, sent_spans, .. }: &Parcel, cut_ns_max: i64) -> Arrival {
    let taken_count = shipment.batches.iter().take_while(|batch| batch.cut_ns <= cut_ns_max).count();
    let (taken, left) = shipment.batches.split_at(taken_count);
    let last_before_more = taken.last().filter(|_| *sent_spans < shipment.report.in_flight);
    let arrived = |batch: &EncodedBatch| BatchArrival {
        number: batch.number,
        spans: batch.spans,
        taken: examine(batch, shipment.host).unwrap_or_else(|reason| Taken::Refused(reason.into())),
    };
    Arrival {
        host: shipment.host,
        stream: shipment.stream,
        report: shipment.report.clone(),
        batches: taken.iter().map(arrived).collect(),
        backlog_since_ns: left.first().or(last_before_more).map(|batch| batch.cut_ns),
    }
}

/// A batch is read in full before it is taken, so that no later stage meets one that it cannot read.
fn examine(encoded: &EncodedBatch, host: Name) -> Result<Taken, &'static str> {
    let batch = Batch::decode(&encoded.body).map_err(|cause| cause.reason())?;
    if batch.host != host || batch.spans.iter().chain(&batch.open).any(|span| span.instance.host() != host) {
        return Err("wrong_host");
    }
    if batch.spans.len() != encoded.spans as usize {
        return Err("miscounted");
    }
    let watermark_ns = batch.watermark_ns.saturating_sub(batch.anchor.map_or(0, |anchor| anchor.offset_ns));
    Ok(Taken::Stored { bytes: 0..0, watermark_ns })
}
