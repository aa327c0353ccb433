//! What six hours of the peak cost the catalog.

use anyhow::{Context, Result};
use cpu_time::ThreadTime;
use reqpath_blobs::{BlobCommand, BlobId, BlobTable, NewBlob, Peer};
use reqpath_platform::{NodeId, tagged};
use reqpath_records::SECOND_NS;
use reqpath_store::{Limits, SegmentTable, plan};

use crate::shelf::START_NS;

const NODES: u64 = 5;
const COMMITS: u64 = 6 * 3_600 * 100 / 7;
const COMMIT_GAP_NS: i64 = SECOND_NS * 7 / 100;

fn report<T>(step: &str, work: impl FnOnce() -> T) -> T {
    let (began, result) = (ThreadTime::now(), work());
    println!("{step:<28} {:>6.1} ms", began.elapsed().as_secs_f64() * 1e3);
    result
}

/// Repeats the sample's first segment.
pub fn measure(sample: &SegmentTable) -> Result<()> {
    let summary = sample.visible().next().context("there is no segment")?.summary;
    let (mut segments, mut blobs) = (SegmentTable::default(), BlobTable::default());
    (0..NODES).for_each(|node| blobs.apply(BlobCommand::OpenGeneration { writer: NodeId(node), generation: 1 }));
    for commit in 0..COMMITS {
        let copies: Vec<_> = (commit..commit + 3).map(|node| NodeId(node % NODES)).collect();
        let id = BlobId { writer: copies[0], generation: 1, number: commit as u32 };
        blobs.admit(&NewBlob { id, bytes: summary.bytes, copies })?;
        segments.add(id, summary, 0);
        segments.publish(0, START_NS + commit as i64 * COMMIT_GAP_NS);
    }
    let limits = Limits { all_ns: 6 * 3_600 * SECOND_NS, failed_ns: i64::MAX, bytes: u64::MAX };
    let peer = |node| Peer { id: NodeId(node), address: String::new(), zone: None, up: true, draining: false };
    let peers: Vec<_> = (0..NODES).map(peer).collect();
    report("a plan", || plan(&segments, START_NS + limits.all_ns, &limits));
    report("the status of blobs", || (blobs.totals(&peers), blobs.bytes_by_node()));
    let snapshot = report("writing a snapshot", || tagged::encode_compressed(&(&segments, &blobs)));
    report("reading it", || tagged::decode::<(SegmentTable, BlobTable)>(&snapshot))?;
    println!("six hours are {COMMITS} segments, and {} MB in a snapshot", snapshot.len() >> 20);
    Ok(())
}
