//! Replay against a stand-in for a cluster, in paused time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use reqpath_agent::Transport;
use reqpath_offline::replay;
use reqpath_records::{Ack, Batch, MILLISECOND_NS, Name, SECOND_NS, Shipment};
use tokio::time::Instant;

use crate::scene::{START_NS, Scene, USER};

struct Collector {
    began: Instant,
    wall_ns: i64,
    /// By host and number, each with its time of arrival.
    batches: Mutex<BTreeMap<(Name, u64), (i64, Batch)>>,
}

#[async_trait]
impl Transport for Collector {
    async fn send(&self, _url: &str, shipment: &Shipment) -> Result<Ack, String> {
        let (now_ns, mut batches) = (self.wall_ns + self.began.elapsed().as_nanos() as i64, self.batches.lock());
        for batch in &shipment.batches {
            batches.insert((shipment.host, batch.number), (now_ns, Batch::decode(&batch.body).unwrap()));
        }
        let next_number = batches.keys().filter(|(host, _)| *host == shipment.host).count() as u64;
        Ok(Ack { next_number, received_ns: now_ns, replied_ns: now_ns, ..Ack::default() })
    }
}

async fn replayed(scene: &Scene) -> anyhow::Result<Vec<(i64, Batch)>> {
    let (recording, wall_ns) = (scene.recording(), reqpath_records::wall_ns());
    let collector = Arc::new(Collector { began: Instant::now(), wall_ns, batches: Mutex::default() });
    replay(&recording, &"127.0.0.1:1".parse().unwrap(), collector.clone()).await?;
    Ok(collector.batches.lock().values().map(|(at_ns, batch)| (at_ns - wall_ns, batch.clone())).collect())
}

#[tokio::test(start_paused = true)]
async fn each_record_is_shipped_once_when_it_is_due_and_moved_by_one_constant() {
    let mut scene = Scene::traffic(10, &[2, 3, 4]);
    scene.call(USER, 4, 100, 7000);
    scene.on_host("h2").for_each(|record| record.shipped_ns = Some(record.span.last_ns() + 5 * SECOND_NS));
    let due_ns: BTreeMap<_, _> =
        scene.records.iter().map(|it| (it.span.id, it.shipped_ns.unwrap_or(it.span.last_ns()) - START_NS)).collect();
    scene.shift_clock("h3", 0, -3_600_000);
    let batches = replayed(&scene).await.unwrap();

    let mut shifts_ns = Vec::new();
    for (at_ns, span) in batches.iter().flat_map(|(at_ns, batch)| batch.spans.iter().map(move |span| (at_ns, span))) {
        assert!((at_ns - due_ns[&span.id]).abs() < 300 * MILLISECOND_NS, "{span:?} came at {at_ns}");
        shifts_ns.push(span.start_ns - scene.record(span.id).span.start_ns);
    }
    assert_eq!(shifts_ns, vec![shifts_ns[0]; scene.records.len()]);

    for (index, (_, batch)) in batches.iter().enumerate() {
        let later = batches[index + 1..].iter().map(|(_, batch)| batch).filter(|later| later.host == batch.host);
        assert_eq!(batch.last, later.clone().count() == 0);
        let begun = later.flat_map(|later| &later.spans).filter(|span| span.start_ns < batch.watermark_ns);
        assert_eq!(begun.map(|span| span.id).collect::<BTreeSet<_>>(), batch.open.iter().map(|span| span.id).collect());
        assert!(batch.open.iter().all(|span| span.end_ns.is_none() && span.error.is_none()));
    }
    let offset_ns = |host: &str| {
        batches.iter().rev().find(|(_, batch)| batch.host.as_str() == host).unwrap().1.anchor.unwrap().offset_ns
    };
    assert_eq!(offset_ns("h1") - offset_ns("h3"), 3600 * SECOND_NS);
}

#[tokio::test(start_paused = true)]
async fn a_stray_time_is_refused_rather_than_waited_for() {
    let mut scene = Scene::traffic(1, &[]);
    scene.records[0].span.start_ns = 0;
    assert!(replayed(&scene).await.unwrap_err().to_string().ends_with("the limit is 7 days"));
}
