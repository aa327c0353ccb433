//! A capture whose agent counted a loss.

use std::path::Path;

use reqpath_offline::{Options, Recording, reconstruct};
use reqpath_records::{Batch, Record, Recorder, Span, Trace, TraceLine, files};

use crate::scene::{Scene, at_ms};

#[test]
fn a_request_that_lacks_a_call_in_a_lossy_batch_is_incomplete() {
    let mut scene = Scene::traffic(20, &[101]);
    scene.records.retain(|record| record.span.start_ns != at_ms(10_401));
    let batches = (0..21).map(|second| {
        let during_ns = at_ms(1000 * second - 50)..at_ms(1000 * second + 950);
        let spans = scene.records.iter().map(|record| record.span).filter(|span| during_ns.contains(&span.last_ns()));
        Batch { spans: spans.collect(), lossy: second == 10, ..Batch::empty("h1".into(), during_ns.end) }
    });
    let (recording, out) = (
        Recording::from_batches(Path::new("scene"), batches.map(|batch| (batch, None))),
        tempfile::NamedTempFile::new(),
    );
    let out = out.unwrap();
    reconstruct(&recording.unwrap(), Options::default(), out.path()).unwrap();
    let traces = files::read_lines::<TraceLine>(out.path()).unwrap();
    let traces = traces.map(|line| Trace::try_from(line.unwrap().1).unwrap());
    let incomplete: Vec<i64> = traces.filter(|trace| !trace.is_complete()).map(|it| it.root().span.start_ns).collect();
    assert!(
        matches!(incomplete[..], [start_ns] if (at_ms(10_400)..at_ms(10_401)).contains(&start_ns)),
        "{incomplete:?}"
    );
}

#[test]
fn a_file_of_records_keeps_its_agents_losses() {
    let spans = Vec::from_iter(Scene::traffic(1, &[101]).records.iter().map(|record| record.span));
    let batch =
        |ms, spans: &[Span], lossy| Batch { spans: spans.into(), lossy, ..Batch::empty("h1".into(), at_ms(ms)) };
    let batches = [batch(100, &spans[..2], false), batch(150, &[], true), batch(300, &spans[2..4], false)];
    let (mut recorder, file) = (Recorder::default(), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, files::to_lines(batches.iter().flat_map(|batch| recorder.records(batch, Some(at_ms(40))))))
        .unwrap();
    let losses = files::read_lines::<Record>(file.path()).unwrap().map(|line| line.unwrap().1.lossy_ns);
    assert_eq!(Vec::from_iter(losses), [None, None, Some((at_ms(40), at_ms(150))), None]);
}
