use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reqpath_blobs::BlobId;
use reqpath_platform::tagged;
use reqpath_records::{Kind, TraceId};

use super::*;

const HOUR_NS: i64 = 3_600 * SECOND_NS;
const DEFAULTS: Limits =
    Limits { all_ns: 6 * HOUR_NS, failed_ns: 14 * 24 * HOUR_NS, bytes: u64::MAX, segments: 100_000 };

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
    let failed = Filter { failed: Some(true), ..Filter::default() };
    let removed_before_ns = |rig: &Rig, filter| rig.page(filter, ExportCursor::default(), 500).removed_before_ns;
    let since = Filter { from_ns: Some(rig.now_ns), ..Filter::default() };
    let all = Filter::default();
    assert!(removed_before_ns(&rig, &all) > rig.published.last().unwrap().sealed_ns);
    assert_eq!([&failed, &since].map(|filter| removed_before_ns(&rig, filter)), [None, None]);
    assert!(!rig.page(&failed, cursor, 500).overtaken);
    assert!(page.overtaken && !rig.page(&Filter::default(), page.next, 500).overtaken);

    rig.now_ns += DEFAULTS.failed_ns;
    rig.tidy(&DEFAULTS);
    assert_eq!((rig.table().totals().segments, rig.table().totals().bytes), (0, 0));
    assert_every_span_is_held_or_counted(&rig);
    assert!(rig.page(&Filter::default(), page.next, 500).overtaken);
    assert!(removed_before_ns(&rig, &failed).is_some());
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
fn slow_traces_stay_while_there_is_room_and_go_before_any_failed_one() {
    let (mut rig, roomy) = (Rig::new(32), Limits { all_ns: 10 * SECOND_NS, bytes: 8_000_000, ..DEFAULTS });
    rig.slow
        .push(SlowTraces { start_ns: Bounds::between(Some(START_NS + 40 * SECOND_NS), None), ..Default::default() });
    for _ in 0..120 {
        rig.advance(SECOND_NS, 300);
        rig.tidy(&roomy);
    }
    let held = |rig: &Rig, failed| rig.export(&Filter { failed: Some(failed), ..Filter::default() }).len();
    let (failed, others) = (held(&rig, true), held(&rig, false));
    assert!(others > 50 * 300, "{others}");
    let cursor = rig.page(&Filter::default(), ExportCursor::default(), 1).next;

    let tight = Limits { bytes: rig.table().totals().bytes * 2 / 3, ..roomy };
    rig.tidy(&tight);
    assert!(rig.table().totals().bytes <= tight.bytes);
    assert_eq!(held(&rig, true), failed);
    assert!((15 * 300..others).contains(&held(&rig, false)));
    assert!(rig.page(&Filter::default(), cursor, 1).overtaken);
    assert_every_span_is_held_or_counted(&rig);
}

#[test]
fn a_shortened_retention_splits_what_was_merged_under_the_old_one() {
    let mut rig = Rig::new(35);
    (0..600).for_each(|_| rig.advance(SECOND_NS, 8));
    rig.merge_all();
    let limits = Limits { all_ns: 240 * SECOND_NS, failed_ns: 480 * SECOND_NS, ..DEFAULTS };
    for _ in 0..80 {
        rig.tidy(&limits);
        let held: BTreeMap<_, _> = rig.export(&Filter::default()).into_iter().map(|trace| (trace.id, trace)).collect();
        for trace in &rig.published {
            let kept_ns =
                if crate::merge::outlasts(&TraceSummary::of(trace)) { limits.failed_ns } else { limits.all_ns };
            let age_ns = rig.now_ns - trace.sealed_ns.unwrap();
            match held.contains_key(&trace.id) {
                true => assert!(age_ns <= kept_ns / 12 * 13, "a trace of {age_ns} ns is kept"),
                false => assert!(age_ns > kept_ns, "a trace of {age_ns} ns is gone"),
            }
        }
        assert_every_span_is_held_or_counted(&rig);
        rig.now_ns += 7 * SECOND_NS;
    }
    assert_eq!(rig.table().totals().segments, 0);
}

#[test]
fn repeated_raced_and_unbalanced_commands_change_nothing() {
    let mut rig = Rig::filled(32);
    let segments: Vec<_> = rig.table().visible().collect();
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
    assert_eq!(tagged::decode(&tagged::encode(&rig.table())), Ok(table));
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
    let (segments, rewritten) = play(20_000, 270_000, SECOND_NS / 12);
    assert_eq!((segments, rewritten), (20_000, 0));
    let (segments, rewritten) = play(20_000, 250_000, SECOND_NS / 12);
    assert!(segments < 20_000 / 12 && rewritten <= 20_000 * 250_000, "{segments} segments, {rewritten} bytes");
}

#[test]
fn large_segments_are_merged_only_in_a_crowded_table() {
    let mut table = SegmentTable::default();
    for (more, is_merged) in [(DEFAULTS.segments, false), (1, true)] {
        let summary = SegmentSummary { bytes: 3_000_000, ..SegmentSummary::default() };
        (0..more).for_each(|_| table.add(BlobId::default(), summary, 0));
        table.publish(0, START_NS);
        assert_eq!(plan(&table, START_NS, &DEFAULTS).first().map(|job| job.action), is_merged.then_some(Action::Merge));
    }
}

#[test]
fn packed_runs_list_what_a_plain_list_would() {
    let (mut table, mut random) = (SegmentTable::default(), SmallRng::seed_from_u64(33));
    let mut plain: Vec<Segment> = Vec::new();
    for sequence in 1..4_000 {
        let mut number = || random.random::<u64>() >> random.random_range(0..64);
        let blob = BlobId { writer: number().into(), generation: number(), number: number() as u32 };
        let [start_ns, end_ns, assembled_ns] = [(); 3].map(|()| Bounds { min: number() as i64, max: number() as i64 });
        let coverage = Coverage { start_ns, end_ns, assembled_ns, assemblers: number() };
        let summary =
            SegmentSummary { bytes: number() >> 30, head_bytes: 9, traces: number() >> 30, spans: 0, coverage };
        table.add(blob, summary, 0);
        table.publish(0, START_NS + sequence as i64);
        let (first_sequence, last_sequence, sealed_ns) = (sequence, sequence, Bounds::at(START_NS + sequence as i64));
        plain.push(Segment { blob, summary, first_sequence, last_sequence, sealed_ns, level: 0, thinned_at: None });
        if sequence % 30 == 0 {
            let first = random.random_range(0..plain.len());
            let places = first..plain.len().min(first + random.random_range(1..16));
            let job = Job { action: Action::Thin, inputs: plain[places.clone()].to_vec() };
            let output = random.random_bool(0.7).then(|| (NewBlob { id: blob, bytes: 1, copies: Vec::new() }, summary));
            table.apply(job.command(output.clone(), Vec::new()));
            let listed = table.starting_at(job.inputs[0].first_sequence);
            let expected = output.map(|_| (blob, summary, plain[places.end - 1].last_sequence, Some(0)));
            assert_eq!(listed.map(|it| (it.blob, it.summary, it.last_sequence, it.thinned_at)), expected);
            plain.splice(places, listed);
        }
    }
    let table: SegmentTable = tagged::decode(&tagged::encode(&table)).unwrap();
    assert_same(&Vec::from_iter(table.visible()), &plain);
    for sequence in 0..4_100 {
        assert_eq!(table.starting_at(sequence), plain.iter().find(|it| it.first_sequence == sequence).copied());
        assert_eq!(
            table.covering_from(sequence, |_| true).next(),
            plain.iter().find(|it| it.last_sequence >= sequence).copied()
        );
    }
}

#[test]
fn a_busy_table_is_small_and_only_its_due_or_small_segments_are_planned() {
    let mut table = SegmentTable::default();
    for number in 0..20_000 {
        let bytes = if (9_000..9_010).contains(&number) { 1_000 } else { 1_000_000 + u64::from(number) };
        table.add(BlobId { number, ..BlobId::default() }, SegmentSummary { bytes, ..SegmentSummary::default() }, 0);
        table.publish(0, START_NS + i64::from(number) * SECOND_NS / 10);
    }
    assert!(tagged::encode(&table).len() < 20_000 * 60);
    let planned = |action| {
        let jobs = plan(&table, START_NS + DEFAULTS.all_ns + 100 * SECOND_NS, &DEFAULTS).into_iter();
        Vec::from_iter(jobs.filter(|job| job.action == action).flat_map(|job| job.inputs).map(|it| it.blob.number))
    };
    assert_eq!([Action::Thin, Action::Merge].map(planned), [0..1_000, 9_000..9_010].map(Vec::from_iter));
}

#[test]
fn thinning_a_large_segment_reads_little_of_it_and_keeps_the_same() {
    struct Counting(Bytes, AtomicU64);
    #[async_trait::async_trait]
    impl Source for Counting {
        async fn read(&self, _: BlobId, range: std::ops::Range<u64>) -> Result<Bytes, String> {
            self.1.fetch_add(range.end - range.start, Relaxed);
            Ok(self.0.slice(range.start as usize..range.end as usize))
        }
    }
    let mut rig = Rig::new(34);
    let mut traces = Vec::from_iter((0..10_000).map(|_| rig.traffic.trace(START_NS)));
    for trace in traces.iter_mut().skip(20) {
        (trace.first_failure, trace.caused_by) = (None, None);
    }
    rig.commit(traces);
    let segment = rig.table().visible().next().unwrap();
    let source = Counting(rig.store.backend().store.read().blobs[&segment.blob].clone(), 0.into());
    let [sparse, whole] =
        [block_on(Pieces::read(&source, &segment, Some(&Spared::default()))).unwrap(), source.0.clone().into()].map(
            |it| {
                let mut merger = Merger::new(&[segment], true);
                merger.add(&segment, &it).unwrap();
                merger.finish().0
            },
        );
    assert!(sparse.bytes == whole.bytes && sparse.summary.traces > 0);
    assert!(source.1.into_inner() < segment.summary.bytes / 2);
}

#[test]
fn what_is_kept_after_a_write_off_stays_kept_through_a_merge_across_it() {
    let mut rig = Rig::filled(33);
    let lost = rig.table().visible().nth(2).unwrap();
    rig.apply(rig.prepare(&Job { action: Action::Drop, inputs: vec![lost] }));
    let before = rig.table().kept_since_ns(rig.now_ns);
    rig.apply(rig.prepare(&Job { action: Action::Merge, inputs: rig.table().visible().take(10).collect() }));
    for (since_ns, before_ns) in rig.table().kept_since_ns(rig.now_ns).into_iter().zip(before) {
        assert!(since_ns > Some(lost.sealed_ns.max) && since_ns <= before_ns);
    }
}

#[test]
fn large_commits_are_merged_only_if_their_dictionaries_make_a_span_dear_and_half_the_budget_is_used() {
    for (spans, span_bytes, jobs) in [(15_000, 27, 16), (15_000, 19, 0), (100_000, 27, 0)] {
        let (mut table, bytes) = (SegmentTable::default(), spans * span_bytes);
        for number in 0..256 {
            let blob = reqpath_blobs::BlobId { number, ..Default::default() };
            table.add_published(blob, SegmentSummary { bytes, spans, ..SegmentSummary::default() }, START_NS);
        }
        let jobs_within = |budget: u64| plan(&table, START_NS, &Limits { bytes: budget * bytes, ..NO_LIMITS }).len();
        assert_eq!([jobs_within(2 * 256 - 1), jobs_within(2 * 256)], [jobs, 0]);
    }
}

#[test]
fn a_few_small_commits_among_large_ones_are_left_alone() {
    for (small, jobs) in [(7, 0), (8, 16)] {
        let mut table = SegmentTable::default();
        for number in 0..256 {
            let bytes = if number % 16 < small { 200_000 } else { 300_000 };
            let summary = SegmentSummary { bytes, ..SegmentSummary::default() };
            table.add_published(BlobId { number, ..BlobId::default() }, summary, START_NS);
        }
        assert_eq!(plan(&table, START_NS, &NO_LIMITS).len(), jobs);
        assert_eq!(table.runs().any(|run| run.may_merge), jobs > 0);
    }
}

#[test]
fn no_failed_trace_goes_to_make_room_for_what_is_too_old_anyway() {
    let (mut rig, short) = (Rig::new(36), Limits { all_ns: 10 * SECOND_NS, ..DEFAULTS });
    (0..60).for_each(|_| rig.advance(SECOND_NS, 60));
    rig.now_ns += 20 * SECOND_NS;
    rig.tidy(&short);
    let failed = |rig: &Rig| rig.export(&Filter { failed: Some(true), ..Filter::default() }).len();
    let tight = Limits { bytes: rig.table().totals().bytes * 3 / 2, ..short };
    (0..10).for_each(|_| rig.advance(SECOND_NS, 60));
    let before = failed(&rig);
    rig.now_ns += 20 * SECOND_NS;
    assert!(rig.table().totals().bytes > tight.bytes);
    plan(&rig.table(), rig.now_ns, &tight).iter().for_each(|job| _ = rig.apply(rig.prepare(job)));
    rig.tidy(&tight);
    assert_eq!(failed(&rig), before);
}
