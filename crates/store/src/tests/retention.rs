use std::collections::BTreeMap;

use reqpath_blobs::BlobId;
use reqpath_records::{Kind, TraceId};

use super::*;

const HOUR_NS: i64 = 3_600 * SECOND_NS;
const DEFAULTS: Limits = Limits { all_ns: 6 * HOUR_NS, failed_ns: 14 * 24 * HOUR_NS, bytes: u64::MAX };

fn by_host(counts: impl Iterator<Item = (Name, u64)>) -> BTreeMap<Name, u64> {
    let mut sums = BTreeMap::new();
    counts.for_each(|(host, spans)| *sums.entry(host).or_default() += spans);
    sums
}

fn assert_every_span_is_held_or_counted(rig: &Rig) {
    let spans = |traces: &[Trace]| -> Vec<_> {
        traces.iter().flat_map(|trace| &trace.spans).map(|placed| (placed.span.instance.host(), 1)).collect()
    };
    let held = spans(&rig.export(&Filter::default()));
    let totals = rig.table().totals();
    assert_eq!(
        (totals.spans, totals.spans_expired),
        (held.len() as u64, rig.expired.iter().map(|(_, spans)| spans).sum())
    );
    assert_eq!(
        by_host(held.into_iter().chain(rig.expired.iter().copied())),
        by_host(spans(&rig.published).into_iter())
    );
}

#[test]
fn failed_traces_and_all_rollups_outlast_the_others() {
    let mut rig = Rig::filled(30);
    let whole = RollupQuery { until_ns: rig.now_ns, operations: true, ..RollupQuery::default() };
    let rollup = block_on(rig.store.rollup(&whole)).unwrap();
    let cursor = rig.page(&Filter::default(), ExportCursor::default(), 500).next;
    rig.now_ns += 5 * HOUR_NS;
    rig.tidy(&DEFAULTS);
    assert_eq!(rig.table().totals().spans_expired, 0);

    rig.now_ns += 2 * HOUR_NS;
    rig.tidy(&DEFAULTS);
    let outlasts = |trace: &&Trace| {
        trace.first_failure.is_some() || (trace.caused_by.is_some() && trace.root().span.kind == Kind::Server)
    };
    let kept: Vec<_> = rig.published.iter().filter(outlasts).cloned().collect();
    assert_same(&rig.export(&Filter::default()), &kept);
    let late = Filter { complete: Some(false), service: Some("s1".into()), ..Filter::default() };
    let has_s1 = |trace: &Trace| trace.spans.iter().any(|placed| placed.span.instance.service() == "s1".into());
    assert_same(
        &rig.export(&late),
        &kept.iter().filter(|trace| !trace.is_complete() && has_s1(trace)).cloned().collect::<Vec<_>>(),
    );
    assert_eq!(block_on(rig.store.rollup(&whole)).unwrap(), rollup);
    assert_every_span_is_held_or_counted(&rig);
    let page = rig.page(&Filter::default(), cursor, 500);
    assert!(page.overtaken && !rig.page(&Filter::default(), page.next, 500).overtaken);

    rig.now_ns += DEFAULTS.failed_ns;
    rig.tidy(&DEFAULTS);
    assert_eq!((rig.table().totals().segments, rig.table().totals().bytes), (0, 0));
    assert_every_span_is_held_or_counted(&rig);
    assert!(rig.page(&Filter::default(), page.next, 500).overtaken);
}

#[test]
fn the_budget_takes_the_oldest_and_spares_failed_traces_longest() {
    let (mut rig, limits) = (Rig::new(31), Limits { bytes: 1_000_000, ..DEFAULTS });
    let mut cursor = ExportCursor::default();
    for _ in 0..300 {
        rig.advance(SECOND_NS, 60);
        rig.tidy(&limits);
        assert!(rig.table().totals().bytes <= limits.bytes);
        let page = rig.page(&Filter::default(), cursor, EXPORT_SPANS_MAX);
        assert!(page.caught_up && !page.overtaken);
        cursor = page.next;
    }
    assert!(rig.table().totals().bytes > limits.bytes * 8 / 10);
    assert_every_span_is_held_or_counted(&rig);
    let oldest = |failed| {
        rig.export(&Filter { failed: Some(failed), ..Filter::default() })
            .into_iter()
            .find(|trace| trace.caused_by.is_none())
    };
    assert!(oldest(true).unwrap().sealed_ns < oldest(false).unwrap().sealed_ns);
    assert!(rig.export(&Filter::default()).ends_with(&rig.published[rig.published.len() - 600..]));
}

#[test]
fn repeated_raced_and_unbalanced_commands_change_nothing() {
    let mut rig = Rig::filled(32);
    let segments: Vec<_> = rig.table().visible().copied().collect();
    let prepare =
        |range: std::ops::Range<usize>, action| rig.prepare(&Job { action, inputs: segments[range].to_vec() });
    let (winner, overlapping, dropping) =
        (prepare(2..6, Action::Merge), prepare(0..3, Action::Merge), prepare(2..3, Action::Drop));
    let mut unbalanced = prepare(8..10, Action::Thin);
    unbalanced.expired.pop();
    assert_eq!(rig.apply(winner.clone()).release.len(), 4);
    let table = rig.table();
    for command in [winner, overlapping, dropping, unbalanced] {
        assert_eq!(rig.apply(command), Effects::default());
    }
    assert_eq!(postcard::from_bytes::<SegmentTable>(&postcard::to_stdvec(&rig.table()).unwrap()).unwrap(), table);
}

#[test]
fn a_segment_is_invisible_until_it_is_published() {
    let mut table = SegmentTable::default();
    for index in [4, 4, 9] {
        table.add(BlobId::default(), SegmentSummary { spans: 5, ..SegmentSummary::default() }, index);
    }
    assert_eq!((table.visible().count(), table.totals().spans), (0, 15));
    table.publish(8, 100);
    table.publish(8, 200);
    assert_eq!(table.visible().map(|segment| segment.sealed_ns.max).collect::<Vec<_>>(), [100, 100]);
    assert!(table.has_unpublished());
}

/// Plays the plan with sizes alone, finishing jobs out of order. Returns the largest table and the bytes rewritten.
fn play(commits: u32, commit_bytes: u64, gap_ns: i64) -> (u64, u64) {
    let (mut table, mut blob, mut largest, mut rewritten) = (SegmentTable::default(), BlobId::default(), 0, 0);
    for commit in 0..commits {
        let now_ns = START_NS + i64::from(commit) * gap_ns;
        let coverage = Coverage::of(TraceId(0), now_ns, Bounds::at(now_ns));
        blob.number += 1;
        table.add(blob, SegmentSummary { bytes: commit_bytes, coverage, ..SegmentSummary::default() }, 0);
        table.publish(0, now_ns);
        let jobs = if commit % 37 == 0 { plan(&table, now_ns, &DEFAULTS) } else { Vec::new() };
        for job in jobs.iter().skip(usize::from(commit % 5 == 0)) {
            blob.number += 1;
            let bytes = job.inputs.iter().map(|input| input.summary.bytes).sum::<u64>()
                / if job.action == Action::Thin { 50 } else { 1 };
            let output = (
                NewBlob { id: blob, bytes, copies: Vec::new() },
                SegmentSummary { bytes, ..SegmentSummary::default() },
            );
            table.apply(job.command(Some(output).filter(|_| job.action != Action::Drop), Vec::new()));
            rewritten += bytes;
        }
        largest = largest.max(table.totals().segments);
    }
    (largest, rewritten)
}

#[test]
fn the_table_stays_small_and_little_is_rewritten() {
    let (segments, rewritten) = play(1_000_000, 10_000, 2 * SECOND_NS);
    // Three levels of merges, and a little for the failed traces.
    assert!(segments < 250 && rewritten < 32 * 1_000_000 * 1_000, "{segments} segments, {rewritten} bytes");
    let (segments, rewritten) = play(20_000, 4_500_000, SECOND_NS / 12);
    assert_eq!((segments, rewritten), (20_000, 0));
    let (segments, rewritten) = play(20_000, 900_000, SECOND_NS / 12);
    assert!(segments < 20_000 / 12 && rewritten <= 20_000 * 900_000, "{segments} segments, {rewritten} bytes");
}

#[test]
fn large_segments_are_merged_only_in_a_crowded_table() {
    let mut table = SegmentTable::default();
    for (more, is_merged) in [(400_000, false), (1, true)] {
        let summary = SegmentSummary { bytes: 3_000_000, ..SegmentSummary::default() };
        (0..more).for_each(|_| table.add(BlobId::default(), summary, 0));
        table.publish(0, START_NS);
        assert_eq!(plan(&table, START_NS, &DEFAULTS).first().map(|job| job.action), is_merged.then_some(Action::Merge));
    }
}
