//! A shipment and its answer as bytes: a version, the fields, and a CRC-32 of all that.
//!
//! From version 2 on, tagged sections follow a shipment's fields. A reader skips those that it does not know, and
//! whatever follows the part that it knows of one.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::allowance::Allowance;
use super::batch::checked_time;
use super::wire::{Reader, Writer};
use super::{DecodeError, check_limit};
use crate::{
    Ack, BatchId, CaptureGap, EncodedBatch, Finished, Name, Overtaken, Parting, Position, SHIPMENT_BYTES_MAX, Shipment,
    StreamId, StreamReport, Unsent,
};

const VERSION: u8 = 1;
const VERSION_WITH_SECTIONS: u8 = 2;

const RUN: usize = 0;
const AFTER: usize = 1;
const CUT_OFFSETS: usize = 2;
const UNSENT: usize = 3;
const OVERTAKEN: usize = 4;
const PARTING: usize = 5;
/// These two add to the sections that they follow.
const UNSENT_BY_DISK: usize = 6;
const OVERTAKEN_PARTING: usize = 7;
const FINISHED: usize = 8;

pub const SHIPMENT_BATCHES_MAX: usize = 1024;
/// Applies to each of a report's lists: drop reasons, unseen reasons and gaps.
pub const REPORT_ITEMS_MAX: usize = 64;
/// Years of a whole cluster's spans, yet far enough from overflow that counts can be summed.
const COUNT_MAX: usize = 1 << 48;

impl Shipment {
    pub fn encode(&self) -> Bytes {
        let body_bytes: usize = self.batches.iter().map(|batch| batch.body.len() + 32).sum();
        seal(if self.position.is_some() { VERSION_WITH_SECTIONS } else { VERSION }, body_bytes, |out| {
            out.text(self.host.as_str());
            out.fixed(self.stream.0, 8);
            write_report(&self.report, out);
            out.number(self.batches.len() as u64);
            for batch in &self.batches {
                out.number(batch.number);
                out.number(batch.spans.into());
                out.signed(batch.cut_ns);
                out.number(batch.body.len() as u64);
                out.0.extend_from_slice(&batch.body);
            }
            self.position.into_iter().for_each(|position| self.write_sections(position, out));
        })
    }

    fn write_sections(&self, Position { run, after, unsent, overtaken, parting }: Position, out: &mut Writer) {
        out.section(RUN, |out| out.fixed(run.0, 8));
        if let Some(after) = after {
            out.section(AFTER, |out| write_id(after, out));
        }
        if self.batches.iter().any(|batch| batch.cut_offset_ns != 0) {
            out.section(CUT_OFFSETS, |out| self.batches.iter().for_each(|batch| out.signed(batch.cut_offset_ns)));
        }
        if let Some(unsent) = unsent {
            out.section(UNSENT, |out| {
                out.number(unsent.first_number);
                out.signed(unsent.at_ns);
            });
        }
        if let Some(overtaken) = overtaken {
            out.section(OVERTAKEN, |out| {
                out.fixed(overtaken.stream.0, 8);
                out.number(overtaken.spans);
                out.number(overtaken.last_number);
            });
        }
        if let Some(parting) = parting {
            out.section(PARTING, |out| write_id(parting, out));
        }
        if unsent.is_some_and(|unsent| unsent.is_from_disk) {
            out.section(UNSENT_BY_DISK, |out| out.flags([true]));
        }
        if let Some(parting) = overtaken.and_then(|overtaken| overtaken.parting) {
            out.section(OVERTAKEN_PARTING, |out| {
                out.signed(parting.cut_ns);
                out.signed(parting.since_ns);
                out.number(parting.first_unsent);
            });
        }
        if !self.finished.is_empty() {
            out.section(FINISHED, |out| out.list(&self.finished, write_finished));
        }
        out.end_sections();
    }

    /// The batches' bodies are slices of `bytes`, and are not looked into.
    pub fn decode(bytes: &Bytes) -> Result<Shipment, DecodeError> {
        check_limit(bytes.len() as u64, SHIPMENT_BYTES_MAX, "bytes in a shipment")?;
        let mut input = unseal(bytes, VERSION_WITH_SECTIONS)?;
        let host = Allowance::NewHost.name(input.text()?)?;
        let stream = StreamId(input.fixed(8)?);
        let report = read_report(&mut input, host)?;
        let batches = input.list(SHIPMENT_BATCHES_MAX, "batches in a shipment", |input| {
            let (number, spans, cut_ns) = (read_count(input)?, input.narrow()?, checked_time(input.signed()?)?);
            let length = input.narrow()?;
            Ok(EncodedBatch { number, spans, cut_ns, cut_offset_ns: 0, body: bytes.slice_ref(input.take(length)?) })
        })?;
        let mut shipment = Shipment::new(host, stream, report, batches);
        if bytes[0] == VERSION_WITH_SECTIONS {
            shipment.position = Some(read_sections(&mut input, &mut shipment)?);
        }
        input.finish()?;
        if !shipment.batches.is_sorted_by(|earlier, later| earlier.number + 1 == later.number) {
            return Err(DecodeError::Malformed("batch numbers are not consecutive"));
        }
        Ok(shipment)
    }
}

fn write_id(id: BatchId, out: &mut Writer) {
    out.number(id.number);
    out.signed(id.cut_ns);
}

fn read_id(input: &mut Reader) -> Result<BatchId, DecodeError> {
    Ok(BatchId { number: read_count(input)?, cut_ns: checked_time(input.signed()?)? })
}

fn write_finished(finished: &Finished, out: &mut Writer) {
    out.fixed(finished.stream.0, 8);
    out.fixed(finished.cluster, 8);
    out.signed(finished.received_ns);
    write_report(&finished.report, out);
}

fn read_finished(input: &mut Reader, host: Name) -> Result<Finished, DecodeError> {
    let (stream, cluster, received_ns) = (StreamId(input.fixed(8)?), input.fixed(8)?, checked_time(input.signed()?)?);
    Ok(Finished { stream, report: read_report(input, host)?, cluster, received_ns })
}

fn read_sections(
    input: &mut Reader,
    Shipment { host, batches, finished, .. }: &mut Shipment,
) -> Result<Position, DecodeError> {
    let time = |input: &mut Reader| checked_time(input.signed()?);
    let mut position = Position::default();
    while let Some((tag, section)) = &mut input.section()? {
        match *tag {
            AFTER => position.after = Some(read_id(section)?),
            PARTING => position.parting = Some(read_id(section)?),
            RUN => position.run = StreamId(section.fixed(8)?),
            CUT_OFFSETS => batches.iter_mut().try_for_each(|it| time(section).map(|ns| it.cut_offset_ns = ns))?,
            UNSENT => {
                let (first_number, at_ns) = (read_count(section)?, time(section)?);
                position.unsent = Some(Unsent { first_number, at_ns, is_from_disk: false });
            }
            UNSENT_BY_DISK if let Some(unsent) = &mut position.unsent => [unsent.is_from_disk] = section.flags()?,
            OVERTAKEN => {
                position.overtaken = Some(Overtaken {
                    stream: StreamId(section.fixed(8)?),
                    spans: read_count(section)?,
                    last_number: read_count(section)?,
                    parting: None,
                })
            }
            OVERTAKEN_PARTING if let Some(overtaken) = &mut position.overtaken => {
                let (cut_ns, since_ns, first_unsent) = (time(section)?, time(section)?, read_count(section)?);
                overtaken.parting = Some(Parting { cut_ns, since_ns, first_unsent });
            }
            FINISHED => {
                *finished = section.list(Finished::STREAMS_MAX, "finished streams", |it| read_finished(it, *host))?;
            }
            _ => {}
        }
    }
    Ok(position)
}

impl Ack {
    /// The level and the cluster travel apart, in headers.
    pub fn encode(&self) -> Bytes {
        seal(VERSION, 0, |out| {
            out.number(self.next_number);
            out.signed(self.received_ns);
            out.signed(self.replied_ns);
            out.number(self.owner_url.is_some().into());
            self.owner_url.iter().for_each(|url| out.text(url));
        })
    }

    pub fn decode(bytes: &[u8]) -> Result<Ack, DecodeError> {
        let mut input = unseal(bytes, VERSION)?;
        let next_number = input.number()?;
        let (received_ns, replied_ns) = (checked_time(input.signed()?)?, checked_time(input.signed()?)?);
        let [has_owner] = input.flags()?;
        let owner_url = has_owner.then(|| input.text().map(str::to_owned)).transpose()?;
        input.finish()?;
        Ok(Ack { next_number, received_ns, replied_ns, owner_url, level: 0, cluster: 0 })
    }
}

fn seal(version: u8, bytes_expected: usize, write: impl FnOnce(&mut Writer)) -> Bytes {
    let mut out = Writer(Vec::with_capacity(bytes_expected + 256));
    out.0.push(version);
    write(&mut out);
    out.fixed(crc32fast::hash(&out.0).into(), 4);
    out.0.into()
}

fn unseal(bytes: &[u8], newest: u8) -> Result<Reader<'_>, DecodeError> {
    let (content, checksum) = bytes.split_last_chunk().ok_or(DecodeError::Truncated)?;
    let mut input = Reader(content);
    input.version(content.first().map_or(VERSION, |&found| found.clamp(VERSION, newest)))?;
    if crc32fast::hash(content) == u32::from_le_bytes(*checksum) { Ok(input) } else { Err(DecodeError::Checksum) }
}

fn write_report(report: &StreamReport, out: &mut Writer) {
    for count in [report.captured, report.acknowledged, report.in_flight] {
        out.number(count);
    }
    for reasons in [&report.dropped, &report.unseen] {
        out.number(reasons.len() as u64);
        for (reason, &count) in reasons {
            out.text(reason.as_str());
            out.number(count);
        }
    }
    out.number(report.gaps.len() as u64);
    for gap in &report.gaps {
        out.signed(gap.from_ns);
        out.signed(gap.until_ns);
    }
    out.flags([report.ended]);
}

fn read_report(input: &mut Reader, host: Name) -> Result<StreamReport, DecodeError> {
    let (captured, acknowledged, in_flight) = (read_count(input)?, read_count(input)?, read_count(input)?);
    let (dropped, unseen) = (read_reasons(input, host, read_count)?, read_reasons(input, host, Reader::number)?);
    let gaps = input.list(REPORT_ITEMS_MAX, "gaps in a report", |input| {
        Ok(CaptureGap { from_ns: checked_time(input.signed()?)?, until_ns: checked_time(input.signed()?)? })
    })?;
    let [ended] = input.flags()?;
    Ok(StreamReport { captured, acknowledged, in_flight, dropped, unseen, gaps, ended })
}

fn read_reasons<'a>(
    input: &mut Reader<'a>,
    host: Name,
    count: impl Fn(&mut Reader<'a>) -> Result<u64, DecodeError>,
) -> Result<BTreeMap<Name, u64>, DecodeError> {
    input.list(REPORT_ITEMS_MAX, "reasons in a report", |input| {
        Ok((Allowance::Report(host).name(input.text()?)?, count(input)?))
    })
}

fn read_count(input: &mut Reader) -> Result<u64, DecodeError> {
    check_limit(input.number()?, COUNT_MAX, "in a count").map(|count| count as u64)
}
