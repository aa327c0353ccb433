//! Spans from a pcap or pcapng file.
//!
//! Once its order is known, the file is read twice. The first reading learns who listens where and which words are routes, so that the second
//! names the first call just as it names the last.

mod addresses;
mod clocks;
mod fields;
mod order;
mod packets;
mod pcap;
mod pcapng;

use std::net::IpAddr;
use std::path::Path;
use std::sync::atomic::AtomicBool;

use anyhow::Result;
use reqpath_records::files::FileError;
use reqpath_records::{Exchange, Kind};
use reqpath_wire::Names;

use self::addresses::Addresses;
use self::order::Order;
use self::packets::Item;
pub use self::packets::is_capture;
use crate::tracker::Tracker;
use crate::{BATCH_NS, Options, Report};

/// How far out of order the packets of one file may be without coming late.
const DISORDER_NS: i64 = BATCH_NS;

/// If `local` lists addresses, only those get spans.
pub fn read(
    path: &Path,
    options: &Options,
    local: &[IpAddr],
    stop: &AtomicBool,
    mut sink: impl FnMut(Report) -> Result<()>,
) -> Result<()> {
    if path.metadata().is_ok_and(|file| !file.is_file()) {
        return Err(FileError::new(path, None, "a capture is read twice, so it must be a plain file").into());
    }
    let order = Order::of(path, stop)?;
    let mut addresses = Addresses::new(options, local);
    let mut survey = Tracker::new(options, addresses.surveyor(), Names::new(&options.rules.routes()), 0).surveying();
    // Ids follow from the content, so that two readings of one file agree on them.
    let mut first_id = options.host.stable_hash();
    run(&order, &mut survey, |report| {
        for span in &report.batch.spans {
            first_id = (first_id.rotate_left(5) ^ span.start_ns as u64 ^ u64::from(span.seq))
                .wrapping_mul(0x9e37_79b9_7f4a_7c15);
            // A consumer serves its messages on a connection that it has opened.
            addresses.note(span.local, span.kind == Kind::Server && span.exchange() != Exchange::Process);
        }
        Ok(())
    })?;
    let listed = addresses.listed();
    let mut tracker = Tracker::new(options, addresses, survey.into_names().frozen(), first_id);
    run(&order, &mut tracker, |mut report| {
        report.batch.addresses.clone_from(&listed);
        sink(report)
    })
}

fn run(order: &Order, tracker: &mut Tracker<Addresses>, mut sink: impl FnMut(Report) -> Result<()>) -> Result<()> {
    let (mut now_ns, mut cut_ns) = (0, None);
    order.read(|item| {
        match item {
            Item::Packet(packet) => {
                now_ns = packet.time_ns.max(now_ns);
                if now_ns - *cut_ns.get_or_insert(now_ns) >= BATCH_NS || tracker.cutter.is_full() {
                    cut_ns = Some(now_ns);
                    sink(tracker.cut(now_ns - DISORDER_NS))?;
                }
                tracker.handle(&packet.view());
            }
            Item::Note(reason, amount) => tracker.cutter.count(reason, amount),
            Item::Loss(reason, amount) => tracker.cutter.count_loss(reason, amount),
        }
        Ok(())
    })?;
    sink(tracker.finish(now_ns))
}
