//! A machine goes back to a snapshot that is older than any checkpoint remembers.

use std::collections::VecDeque;

use anyhow::Result;
use reqpath_faults::Reader;
use reqpath_faults::simulated::{Cluster, SECOND, Scenario, eventually};
use reqpath_records::{
    Batch, BatchId, EncodedBatch, Position, SECOND_NS, Shipment, Span, SpanId, StreamId, StreamReport,
};
use reqpath_sim::Mesh;
use tokio::time::{Instant, sleep, sleep_until};

/// All that a snapshot holds of an agent.
#[derive(Clone)]
struct Agent {
    pattern: Span,
    waiting: VecDeque<EncodedBatch>,
    after: Option<BatchId>,
    report: StreamReport,
    /// Cluster time as it reckons it, which stood still while it was a snapshot.
    time_ns: i64,
}

impl Agent {
    fn cut(&mut self, made: &mut u64) {
        *made += 1;
        self.time_ns += SECOND_NS / 10 + *made as i64;
        let span =
            Span { id: SpanId(*made), start_ns: self.time_ns - 2, end_ns: Some(self.time_ns - 1), ..self.pattern };
        let body = Batch { spans: vec![span], ..Batch::empty(self.pattern.instance.host(), self.time_ns) }.encode();
        let number = self.after.map_or(0, |it| it.number + 1) + self.waiting.len() as u64;
        self.waiting.push_back(EncodedBatch { number, spans: 1, cut_ns: self.time_ns, cut_offset_ns: 0, body });
        (self.report.captured, self.report.in_flight) = (self.report.captured + 1, self.report.in_flight + 1);
    }

    async fn ship_all(&mut self, cluster: &Cluster, per_shipment: usize) -> Result<()> {
        while !self.waiting.is_empty() {
            let batches = self.waiting.iter().take(per_shipment).cloned().collect();
            let mut shipment = Shipment::new(self.pattern.instance.host(), StreamId(1), self.report.clone(), batches);
            shipment.position = Some(Position { run: StreamId(1 + u64::from(self.report.ended)), after: self.after });
            let ack = eventually("an answer", 60 * SECOND, async || cluster.any().ingest(&shipment).await).await?;
            while let Some(batch) = self.waiting.pop_front_if(|batch| batch.number < ack.next_number) {
                (self.after, self.time_ns) = (Some(batch.id()), ack.replied_ns);
                self.report.acknowledged += 1;
                self.report.in_flight -= 1;
            }
        }
        Ok(())
    }

    async fn run(&mut self, cluster: &Cluster, batches: usize, made: &mut u64) -> Result<()> {
        for _ in 0..batches {
            let next = Instant::now() + SECOND / 4;
            self.cut(made);
            self.ship_all(cluster, usize::MAX).await?;
            sleep_until(next).await;
        }
        Ok(())
    }
}

#[test]
fn each_span_of_every_copy_is_stored_once_though_all_nodes_have_restarted_since_the_snapshot() {
    let scenario = Scenario::calm(1);
    let step =
        Mesh::new(&scenario.workload, &scenario.options).unwrap().advance(scenario.options.start_ns + 2 * SECOND_NS);
    let pattern = step.handovers.into_iter().flat_map(|it| it.batch.spans).next().unwrap();
    let script = async |cluster: &Cluster| {
        let (time_ns, (waiting, after, report, mut made)) =
            (cluster.any().catalog().unwrap().now_ns(), Default::default());
        let mut original = Agent { pattern, waiting, after, report, time_ns };
        original.run(cluster, 40, &mut made).await?;
        (0..3).for_each(|_| original.cut(&mut made));
        let snapshot = original.clone();
        // The first restart comes before anything is filed.
        for batches in [40, 900] {
            original.run(cluster, batches, &mut made).await?;
            let servers = cluster.in_service();
            servers.iter().for_each(|server| server.kill());
            servers.iter().for_each(|server| server.release());
        }
        original.run(cluster, 80, &mut made).await?;
        // With no new batch it is an old copy of the disk.
        for (new, has_restarted) in [(1200, true), (2, false), (2, true), (0, true), (30, false)] {
            for per_shipment in [2, 1000] {
                let mut copy = snapshot.clone();
                (0..new).for_each(|_| copy.cut(&mut made));
                copy.report.ended = has_restarted;
                copy.ship_all(cluster, per_shipment).await?;
                copy.run(cluster, if has_restarted { 0 } else { 8 }, &mut made).await?;
                sleep(SECOND).await;
                let ledger = cluster.any().status().await?.ledger;
                let counts = (ledger.captured, ledger.stored, ledger.dropped, ledger.unseen.len());
                assert_eq!(counts, (made, made, 0, 0), "{new} {has_restarted} {per_shipment}: {ledger:?}");
            }
        }
        Ok(())
    };
    scenario.run_bare(script).unwrap();
}
