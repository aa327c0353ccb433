//! What lies before the fifteen minutes: ten of their seconds' roll-ups, repeated. It has no traces.
//!
//! Up to six hours it has a segment for each commit, and before that thinned ones of 170 s, as merging leaves them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use reqpath_blobs::BlobId;
use reqpath_records::SECOND_NS;
use reqpath_store::{Bounds, Coverage, EncodedSegment, Pattern, Segment, SegmentSummary};

use crate::segment_file::{COMMITS_PER_SECOND, SECONDS, START_NS};

pub const REPEATED_SECONDS: Range<i64> = 100..110;
const UNTHINNED_S: i64 = 6 * 3_600;
const THINNED_S: i64 = 170;
/// A segment is made when it is first read, so the table gives all one size, and its head is padded to match.
const BYTES: u64 = 1 << 30;
const HEAD_BYTES: u32 = 8 << 10;

type Made = Arc<OnceLock<EncodedSegment>>;

pub struct Past {
    /// Of each of the ten commits, and of all of those seconds' commits together.
    commits: Vec<(Pattern, SegmentSummary)>,
    all: Pattern,
    made: Mutex<BTreeMap<(u64, u64), Made>>,
}

/// A blob's name says what it holds: so many times ten seconds, so far apart, or with none a single commit.
fn blob_of(first_s: i64, count: i64, apart_s: i64, copy: u32) -> BlobId {
    BlobId { writer: ((count << 32 | apart_s) as u64).into(), generation: first_s as u64, number: copy }
}

impl Past {
    pub fn new(commits: Vec<(Segment, Bytes)>) -> Result<Self> {
        let pattern = |commits: &[(Segment, Bytes)], times| {
            Pattern::of(commits.iter().map(|it| (it.0, it.1.clone().into())), times)
        };
        let each = commits.chunks(1).map(|one| Ok((pattern(one, 1)?, one[0].0.summary))).collect::<Result<_>>()?;
        Ok(Past { commits: each, all: pattern(&commits, COMMITS_PER_SECOND.into())?, made: Mutex::default() })
    }

    /// Oldest first, each with its number of commits.
    pub fn segments(&self, stored_s: i64) -> Vec<(Segment, u32)> {
        let unthinned_s = SECONDS - stored_s.min(UNTHINNED_S);
        let thinned = (1..=(stored_s - UNTHINNED_S) / THINNED_S).rev().map(|back| unthinned_s - back * THINNED_S);
        let thinned = thinned
            .map(|first_s| (self.thinned(first_s..first_s + THINNED_S, 10), THINNED_S as u32 * COMMITS_PER_SECOND));
        let commits = (unthinned_s..0).flat_map(|second| {
            (0..COMMITS_PER_SECOND).map(move |copy| (self.segment(blob_of(second, 0, 1, copy), second..second + 1), 1))
        });
        thinned.chain(commits).collect()
    }

    /// Each ten seconds stand for all until the next.
    pub fn thinned(&self, seconds: Range<i64>, apart_s: i64) -> Segment {
        let blob = blob_of(seconds.start, (seconds.end - seconds.start + apart_s / 2) / apart_s, apart_s, 0);
        Segment { level: 3, thinned_at: Some(0), ..self.segment(blob, seconds) }
    }

    fn segment(&self, blob: BlobId, seconds: Range<i64>) -> Segment {
        let coverage = |second: i64| {
            let Coverage { start_ns, end_ns, .. } = self.commits[second.rem_euclid(10) as usize].1.coverage;
            let shift_ns = shift_s(second) * SECOND_NS;
            let [start_ns, end_ns] =
                [start_ns, end_ns].map(|it| Bounds { min: it.min + shift_ns, max: it.max + shift_ns });
            Coverage { start_ns, end_ns, ..Coverage::default() }
        };
        let coverage = seconds.clone().map(coverage).fold(Coverage::default(), Coverage::union);
        let summary = SegmentSummary { bytes: BYTES, head_bytes: HEAD_BYTES, traces: 0, spans: 0, coverage };
        let [min, max] = [seconds.start + 2, seconds.end + 1].map(|second| START_NS + second * SECOND_NS);
        Segment {
            blob,
            summary,
            first_sequence: 0,
            last_sequence: 0,
            sealed_ns: Bounds { min, max },
            level: 0,
            thinned_at: None,
        }
    }

    pub fn read(&self, blob: BlobId, range: Range<u64>) -> Bytes {
        let (first_s, count, apart_s) =
            (blob.generation as i64, (blob.writer.0 >> 32) as i64, i64::from(blob.writer.0 as u32));
        let made = self.made.lock().entry((blob.writer.0, blob.generation)).or_default().clone();
        let shifts_s = (0..count.max(1)).map(|turn| shift_s(first_s + turn * apart_s));
        let EncodedSegment { bytes, summary } = made.get_or_init(|| match count {
            0 => self.commits[first_s.rem_euclid(10) as usize].0.repeat(shifts_s, 1),
            _ => self.all.repeat(shifts_s, apart_s as u64 / 10),
        });
        if range.end < BYTES {
            return bytes.slice(range.start as usize..range.end as usize);
        }
        let head = &bytes[summary.head().start as usize..];
        [head, &vec![0; HEAD_BYTES as usize - 2 * head.len()], head].concat().into()
    }
}

fn shift_s(second: i64) -> i64 {
    second.div_euclid(10) * 10 - REPEATED_SECONDS.start
}
