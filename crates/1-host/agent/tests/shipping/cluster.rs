//! A model of ingest: it takes each stream's next batch, keeps the reports, and can be made to misbehave.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use reqpath_agent::Transport;
use reqpath_platform::simulation::World;
use reqpath_records::status::Ledger;
use reqpath_records::{Ack, Batch, Overtaken, Position, Shipment, StreamId, StreamReport};
use tokio::time::{Instant, sleep};

#[derive(Default)]
pub struct Ingest {
    pub streams: BTreeMap<StreamId, Stream>,
    /// In the order in which they are linked: those that have overtaken a backlog stay behind its later ones.
    pub batches: Vec<Batch>,
    /// That backlog, and how many have overtaken it.
    pub ahead: Option<(Overtaken, usize)>,
    pub refused: u64,
    /// Acknowledged by an earlier cluster.
    pub missing: u64,
    pub owner_url: Option<String>,
    pub pushing_back: bool,
    pub silent: BTreeSet<String>,
    pub unable_to_commit: bool,
    /// How far its time is ahead of the world's.
    pub ahead_ns: i64,
    pub commit_time: Duration,
    /// The next request waits this long before its node sees it.
    pub next_is_unread_for: Duration,
    pub chance_of_losing_an_ack: f64,
    /// When and where each request arrived, and its size.
    pub requests: Vec<(Instant, String, usize)>,
}

#[derive(Default)]
pub struct Stream {
    next_number: u64,
    pub cuts_ns: BTreeMap<u64, i64>,
    /// Those that came with an earlier run's word that they had never been sent.
    pub vouched: u64,
    pub report: StreamReport,
}

impl Ingest {
    /// Returns the stream's next number.
    pub fn take(&mut self, shipment: Shipment) -> u64 {
        let Shipment { stream: id, report, batches, position, finished, .. } = shipment;
        for last in finished {
            let known = &mut self.streams.entry(last.stream).or_default().report;
            if known.captured == 0 {
                (self.missing, *known) = (self.missing + last.report.acknowledged, last.report);
            }
        }
        assert_eq!(report.captured, report.acknowledged + report.in_flight + report.dropped.values().sum::<u64>());
        let stream = self.streams.entry(id).or_default();
        if let Some(first) = batches.first().filter(|first| first.number > stream.next_number) {
            (stream.next_number, self.missing) = (first.number, self.missing + report.acknowledged);
        }
        let next_number = stream.next_number;
        if let Some(unsent) = position.and_then(|it| it.unsent).filter(|it| it.is_from_disk) {
            assert!(!stream.cuts_ns.contains_key(&unsent.first_number), "it has been sent");
            stream.vouched += batches.iter().filter(|batch| batch.number >= unsent.first_number).count() as u64;
        }
        for id in position.and_then(|it| it.after).into_iter().chain(batches.iter().map(|batch| batch.id())) {
            assert!(
                id.cut_ns == 0 || *stream.cuts_ns.entry(id.number).or_insert(id.cut_ns) == id.cut_ns,
                "the chain is broken"
            );
        }
        if report.captured >= stream.report.captured {
            stream.report = report;
        }
        for encoded in batches.iter().filter(|batch| batch.number >= next_number && !self.pushing_back) {
            stream.next_number += 1;
            match Batch::decode(&encoded.body) {
                Ok(batch) => {
                    assert_eq!(batch.spans.len(), encoded.spans as usize);
                    let Position { parting, overtaken, .. } = position.unwrap_or_default();
                    let passed = self.ahead.filter(|(it, _)| it.stream == id || it.parting_id() == parting);
                    self.batches.insert(self.batches.len() - passed.map_or(0, |it| it.1), batch);
                    if let Some(overtaken) = overtaken {
                        let earlier = self.ahead.filter(|(it, _)| it.stream == overtaken.stream);
                        self.ahead = Some((overtaken, earlier.map_or(0, |it| it.1) + 1));
                    }
                }
                Err(_) => self.refused += u64::from(encoded.spans),
            }
        }
        stream.next_number
    }

    pub fn span_ids(&self) -> Vec<u64> {
        self.batches.iter().flat_map(|batch| &batch.spans).map(|span| span.id.0).collect()
    }

    /// `stored` is counted here, and the rest comes from the agent, so the sum is a real check.
    pub fn ledger(&self) -> Ledger {
        let sum = |count: fn(&StreamReport) -> u64| self.streams.values().map(|stream| count(&stream.report)).sum();
        let stored = self.span_ids().len() as u64;
        Ledger {
            captured: sum(|report| report.captured),
            in_flight: sum(|report| report.in_flight),
            dropped: sum(|report| report.dropped.values().sum()) + self.missing,
            refused: self.refused,
            stored,
            pending: stored,
            ..Ledger::default()
        }
    }
}

pub struct Cluster {
    pub world: World,
    pub ingest: Mutex<Ingest>,
}

#[async_trait]
impl Transport for Cluster {
    async fn send(&self, url: &str, shipment: &Shipment) -> Result<Ack, String> {
        let travel = || sleep(self.world.rng.duration(Duration::ZERO..=Duration::from_millis(3)));
        let bytes = shipment.encode();
        travel().await;
        let unread_for = std::mem::take(&mut self.ingest.lock().next_is_unread_for);
        if !unread_for.is_zero() {
            sleep(unread_for).await;
        }
        let received_ns = self.world.now_ns() + self.ingest.lock().ahead_ns;
        self.ingest.lock().requests.push((Instant::now(), url.to_owned(), bytes.len()));
        if self.ingest.lock().silent.contains(url) {
            std::future::pending::<()>().await;
        }
        let (next_number, owner_url, commit_time, is_lost) = {
            let mut ingest = self.ingest.lock();
            if ingest.unable_to_commit {
                return Err("503".into());
            }
            let next_number = ingest.take(Shipment::decode(&bytes).unwrap());
            let is_lost = self.world.rng.chance(ingest.chance_of_losing_an_ack);
            (next_number, ingest.owner_url.clone(), ingest.commit_time, is_lost)
        };
        sleep(commit_time).await;
        let replied_ns = self.world.now_ns() + self.ingest.lock().ahead_ns;
        travel().await;
        if is_lost {
            Err("connection reset".into())
        } else {
            Ok(Ack { next_number, received_ns, replied_ns, owner_url, level: 0, cluster: 1 })
        }
    }
}
