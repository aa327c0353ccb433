//! What the API reports about the cluster. Linkers and assemblers are asked on the nodes that run them.

use std::collections::{BTreeSet, HashSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use reqpath_access::REFUSED_REQUESTS;
use reqpath_api::{Health, Measure, MeasureKind, Problem, SdkSpans, StatusSummary};
use reqpath_assemble::ClockReport;
use reqpath_blobs::{Blobs, Registry};
use reqpath_catalog::{Catalog, HostPartition, State, Worker};
use reqpath_ingest::Ingest;
use reqpath_link::InstanceReport;
use reqpath_pipeline::{Pipelines, Reports};
use reqpath_platform::{Consumer, Handler, Network, Service, TRAFFIC, tagged};
use reqpath_query::ClusterTraces;
use reqpath_receiver::Receiver;
use reqpath_records::status::{Ledger, Status};
use reqpath_records::{Instance, Name, SECOND_NS, ServedByService, Stuck, WorkerIds};
use reqpath_rollout::{Agent, Inventory};
use reqpath_store::Traces;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

const ANSWER_LIMIT: Duration = Duration::from_secs(5);
/// Just under the second after which a node asks again, so that none is older than if each gathered its own.
const SUMMARY_SHARED_FOR: Duration = Duration::from_millis(900);
/// It leaves a node the time to gather its own before the last one counts as unknown.
const LEADER_LIMIT: Duration = Duration::from_secs(2);
const CHECK_INS_LIMIT: Duration = Duration::from_secs(2);
const WHOLE_WAIT: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Question {
    Instances,
    Plans(Name),
    Clocks,
    /// As of at least this position in the ingest log.
    Accounts(u64),
    /// The rest are asked from level 5 on, and the first only of the leader.
    Summary,
    Overdue,
    CheckIns,
}

/// An encoded summary of the status, or why there is none.
type Gathered = Result<Bytes, String>;

pub(crate) struct Reporter(pub Arc<Pipelines>, pub Weak<NodeHealth>);

#[async_trait]
impl Handler for Reporter {
    async fn handle(&self, request: Bytes) -> Result<Bytes, String> {
        match tagged::decode(&request).map_err(|cause| cause.to_string())? {
            Question::Instances => encode(self.0.instance_reports()),
            Question::Plans(host) => encode(self.0.plans(host).await),
            Question::Clocks => encode(self.0.clock_reports().await),
            Question::Accounts(position) => encode(self.0.accounts(position).await),
            Question::Summary => encode(self.1.upgrade().ok_or("the node is stopping")?.shared_summary().await),
            Question::CheckIns => encode(self.1.upgrade().ok_or("the node is stopping")?.own_check_ins().await?),
            Question::Overdue => {
                let Reports { host_partitions, items } = self.0.instance_reports();
                encode(Reports {
                    host_partitions,
                    items: Vec::from_iter(items.into_iter().map(|it| (it.instance, it.stuck))),
                })
            }
        }
    }
}

fn encode(answer: impl Serialize) -> Result<Bytes, String> {
    Ok(tagged::encode(&answer).into())
}

pub(crate) struct NodeHealth {
    pub catalog: Catalog,
    pub network: Arc<dyn Network>,
    pub receiver: Arc<Receiver>,
    pub blobs: Blobs,
    pub traces: Arc<ClusterTraces>,
    pub ingest: Arc<Ingest>,
    pub pipeline: Arc<Pipelines>,
    pub inventory: Arc<parking_lot::Mutex<Inventory>>,
    pub last_summary: Mutex<Option<(Instant, Gathered)>>,
}

impl NodeHealth {
    fn has_fifth_level(&self) -> bool {
        self.catalog.read(|state| state.settings.has_fifth_level())
    }

    /// The barrier keeps an agent from passing for current by the rules from before an order.
    async fn own_check_ins(&self) -> Result<Vec<Agent>, String> {
        self.catalog.barrier().await.map_err(|cause| cause.to_string())?;
        let rules = self.catalog.read(|state| state.settings.rules.clone());
        Ok(self.inventory.lock().agents(&rules))
    }

    /// With its age. All nodes share the leader's, or else each would ask every other for its accounts each second.
    async fn shared_summary(&self) -> (Duration, Gathered) {
        let mut last = self.last_summary.lock().await;
        if let Some((taken, gathered)) = last.as_ref().filter(|it| it.0.elapsed() < SUMMARY_SHARED_FOR) {
            return (taken.elapsed(), gathered.clone());
        }
        let gathered = self.status().await.and_then(|status| encode(StatusSummary::of(&status)));
        *last = Some((Instant::now(), gathered.clone()));
        (Duration::ZERO, gathered)
    }

    /// `None` if this node leads, or the leader does not answer or is replaced meanwhile.
    async fn leaders_summary(&self) -> Option<(Duration, Gathered)> {
        let leader = self.catalog.leader().filter(|&it| it != self.catalog.id() && self.has_fifth_level())?;
        let peer = Registry::peers(&self.catalog).into_iter().find(|peer| peer.id == leader)?;
        let is_replaced = async {
            while self.catalog.leader() == Some(leader) {
                sleep(RETRY_AFTER).await;
            }
        };
        tokio::select! {
            biased;
            answer = self.network.ask(&peer.address, Service::Reports, &Question::Summary, LEADER_LIMIT) => answer.ok(),
            () = is_replaced => None,
        }
    }

    /// Asks the owners of these host partitions until they answer for all. A hand-over leaves some unanswered for a moment.
    async fn ask<T: DeserializeOwned>(
        &self,
        groups: BTreeSet<HostPartition>,
        question: Question,
    ) -> Result<Vec<T>, String> {
        let ask = async |worker: Worker| {
            let answer = self.network.ask::<_, Reports<T>>(&worker.address, Service::Reports, &question, ANSWER_LIMIT);
            answer.await.map_err(|cause| format!("node {}: {cause}", worker.node))
        };
        let began = Instant::now();
        loop {
            let owners: Vec<Worker> = self.catalog.read(|state| {
                let workers: WorkerIds = groups.iter().map(|&group| state.host_partitions.get(group).owner).collect();
                state
                    .roster
                    .workers()
                    .filter(|(worker_id, _)| workers.contains(*worker_id))
                    .map(|(_, it)| it.clone())
                    .collect()
            });
            let answers = try_join_all(owners.into_iter().map(ask)).await?;
            if groups.iter().all(|group| answers.iter().any(|answer| answer.host_partitions.contains(group))) {
                return Ok(answers.into_iter().flat_map(|answer| answer.items).collect());
            }
            if began.elapsed() > WHOLE_WAIT {
                return Err("some hosts are still being taken over by a node".into());
            }
            sleep(RETRY_AFTER).await;
        }
    }
}

#[async_trait]
impl Health for NodeHealth {
    async fn status(&self) -> Result<Status, String> {
        let ask = async |worker: Worker, position, limit| {
            self.network.ask(&worker.address, Service::Reports, &Question::Accounts(position), limit).await.ok()
        };
        self.pipeline.status(ask).await
    }

    async fn summary(&self) -> Result<(Duration, StatusSummary), String> {
        let (age, gathered) = match self.leaders_summary().await {
            Some(answer) => answer,
            None => self.shared_summary().await,
        };
        Ok((age, tagged::decode(&gathered?).map_err(|cause| cause.to_string())?))
    }

    async fn overdue(&self) -> Result<Vec<(Instance, Vec<Stuck>)>, String> {
        if !self.has_fifth_level() {
            return Ok(self.instances().await?.into_iter().map(|it| (it.instance, it.stuck)).collect());
        }
        let mut instances: Vec<(Instance, Vec<Stuck>)> =
            self.ask(HostPartition::all().collect(), Question::Overdue).await?;
        let mut seen = HashSet::new();
        instances.retain(|&(instance, _)| seen.insert(instance));
        Ok(instances)
    }

    /// A node that does not answer is left out, since its agents turn to another within seconds.
    async fn check_ins(&self) -> Result<Vec<Agent>, String> {
        if !self.has_fifth_level() {
            return Err("agents are listed once `reqpath cluster finish-upgrade` has been run".into());
        }
        let peers = Registry::peers(&self.catalog);
        let ask = |address| {
            self.network.ask::<_, Vec<Agent>>(address, Service::Reports, &Question::CheckIns, CHECK_INS_LIMIT)
        };
        Ok(join_all(peers.iter().map(|peer| ask(&peer.address))).await.into_iter().flatten().flatten().collect())
    }

    async fn instances(&self) -> Result<Vec<InstanceReport>, String> {
        let mut reports: Vec<InstanceReport> = self.ask(HostPartition::all().collect(), Question::Instances).await?;
        // Two workers may both answer for a group that is being handed over.
        reports.sort_by_key(|report| report.instance);
        reports.dedup_by_key(|report| report.instance);
        Ok(reports)
    }

    async fn plans(&self, host: Name) -> Result<Vec<InstanceReport>, String> {
        self.ask([HostPartition::of(host)].into(), Question::Plans(host)).await
    }

    /// Every assembler sees a sample of all calls, so any that knows a host will do.
    async fn clocks(&self) -> Result<Vec<ClockReport>, String> {
        let mut reports: Vec<ClockReport> = self.ask(HostPartition::all().collect(), Question::Clocks).await?;
        reports.sort_by_key(|report| report.host);
        reports.dedup_by_key(|report| report.host);
        let ahead_ns = self.catalog.ahead_ns();
        let against_wall_time = |report: ClockReport| {
            let offset_ns = report.offset_ns.saturating_add(ahead_ns);
            let stepped_ns = report.stepped_ns.map(|ns| self.catalog.read(|state| state.wall_ns(ns, ahead_ns)));
            ClockReport { offset_ns, far_off: offset_ns.saturating_abs() > SECOND_NS, stepped_ns, ..report }
        };
        Ok(reports.into_iter().map(against_wall_time).collect())
    }

    fn kept_since_ns(&self) -> [Option<i64>; 2] {
        let ahead_ns = self.catalog.ahead_ns();
        self.catalog.read(|state| state.segments.kept_since_ns(state.now().time_ns - ahead_ns))
    }

    fn catalog(&self) -> Option<&Catalog> {
        Some(&self.catalog)
    }

    fn served(&self) -> ServedByService {
        self.pipeline.served()
    }

    fn inherited_ledger(&self) -> Result<Ledger, Problem> {
        reqpath_alerting::inherited_ledger(&self.catalog)
    }

    fn sdk_spans(&self) -> Option<&dyn SdkSpans> {
        Some(&*self.receiver)
    }

    fn measures(&self) -> Vec<Measure> {
        let counter = |name, help, count: &AtomicU64| Measure {
            name,
            help,
            kind: MeasureKind::Counter,
            value: count.load(Relaxed) as f64,
        };
        let peer_bytes = |name, service| {
            counter(name, "Bytes of this node's calls to other nodes, and of their answers", TRAFFIC.bytes(service))
        };
        let gauge = |name, help, value: u64| Measure { name, help, kind: MeasureKind::Gauge, value: value as f64 };
        let (ingest, (assembling, sealing)) = (&self.ingest.counters, self.pipeline.held_spans());
        let view = self.catalog.read(|state| state.roster.view().number);
        let seconds =
            |name, help, time: Duration| Measure { name, help, kind: MeasureKind::Counter, value: time.as_secs_f64() };
        let [linking_time, assembling_time, encoding_time] = self.pipeline.busy_times();
        let [taken_over, sent_again] = self.pipeline.redone();
        let [failed_checkpoints, failed_reads] = self.pipeline.failures();
        let (checkpoint_age, checkpoint_bytes) = self.pipeline.last_checkpoint();
        let (otlp, [received, expired, written_off, stored_bytes]) = (
            &self.receiver.counters,
            self.catalog.read(|State { parcels, .. }| {
                [parcels.received, parcels.expired, parcels.written_off, parcels.bytes()]
            }),
        );
        let lent = |consumer| self.traces.memory_budget().reserved_bytes(consumer) as u64;
        let mut measures = vec![
            counter("sdk_spans_received", "Spans that the cluster has taken over OTLP", &received.into()),
            counter("sdk_spans_expired", "Of those, the ones that retention has removed", &expired.into()),
            counter("sdk_spans_written_off", "Of those, the ones that were given up as lost", &written_off.into()),
            gauge("sdk_spans_bytes", "The size of one copy of the spans from OTLP", stored_bytes),
            counter(
                "sdk_spans_rejected",
                "Spans that this node left out of OTLP requests as unsound",
                &otlp.spans_rejected,
            ),
            counter(
                "otlp_requests_unusable",
                "OTLP requests that were malformed or too large",
                &otlp.requests_unusable,
            ),
            gauge("readers_reserved_bytes", "Memory that this node has lent to questions", lent(Consumer::Readers)),
            gauge("otlp_reserved_bytes", "Memory that this node has lent to OTLP requests", lent(Consumer::Sdks)),
            counter("otlp_requests_deferred", "OTLP requests whose senders must try again", &otlp.requests_deferred),
            seconds(
                "linking_seconds",
                "Wall time in which this node was linking, as a mean over its cores",
                linking_time,
            ),
            seconds("assembling_seconds", "Wall time in which this node's assembler was computing", assembling_time),
            seconds("encoding_seconds", "Wall time in which this node was encoding new segments", encoding_time),
            counter(
                "requests_refused",
                "Requests refused for their credential, origin, size or rate",
                &REFUSED_REQUESTS,
            ),
            Measure {
                name: "service_requests_possibly_uncounted",
                help: "Requests of a lost node's hosts that may be missing from reqpath_service_requests_total",
                kind: MeasureKind::Counter,
                value: self.pipeline.possibly_uncounted() as f64,
            },
            counter("peer_calls_unanswered", "Calls to other nodes that got no answer", &TRAFFIC.unanswered_calls),
            peer_bytes("peer_catalog_bytes", Service::Consensus),
            peer_bytes("peer_blob_bytes", Service::Blobs),
            peer_bytes("peer_fragment_bytes", Service::Assemble),
            peer_bytes("peer_query_bytes", Service::Query),
            counter(
                "catalog_requests_failed",
                "Commits and fresh reads of the catalog that failed",
                &self.catalog.requests_failed().into(),
            ),
            gauge("catalog_term", "The catalog's Raft term, which rises with each election", self.catalog.term()),
            counter("shipments_answered", "Shipments that this node committed and answered", &ingest.shipments),
            counter("shipments_unreadable", "Requests to ingest that were not shipments", &ingest.unreadable),
            counter("shipments_turned_away", "Shipments turned away because too many were waiting", &ingest.busy),
            counter("shipments_failed", "Shipments that this node could not commit", &ingest.failed),
            counter(
                "batches_pushed_back",
                "Batches left with their agents while linking was behind",
                &ingest.pushed_back,
            ),
            counter("spans_taken_over", "Unsealed spans that this node took over to link", &taken_over.into()),
            counter("letters_sent_again", "Stubs and fragments that this node sent again", &sent_again.into()),
            counter(
                "early_flushes",
                "Times that a host's open requests were split, since this node's memory was nearly used up",
                &self.pipeline.early_flushes().into(),
            ),
            counter("checkpoints_failed", "Checkpoints that this node could not commit", &failed_checkpoints.into()),
            gauge("checkpoint_age_seconds", "Since this node's worker last committed one", checkpoint_age.as_secs()),
            gauge("checkpoint_bytes", "The size of this node's last checkpoint", checkpoint_bytes),
            counter(
                "ingest_log_reads_failed",
                "Times that this node could not read batches to link, or a checkpoint to take over",
                &failed_reads.into(),
            ),
            gauge(
                "ingest_log_bytes",
                "The size of one copy of the log objects, receipts and checkpoints on the nodes' disks",
                self.catalog.read(State::log_bytes),
            ),
            gauge(
                "ingest_short_of_room",
                "1 while agents keep their backlogs, since the disks have no room to seal more",
                self.catalog.read(State::is_short_of_room).into(),
            ),
            gauge("assembling_spans", "Spans in this node's assembler", assembling),
            gauge("sealing_spans", "Spans in traces that wait for this node's next commit", sealing),
            gauge("view", "The number of the view, which rises whenever a node gets or loses a lease", view),
            gauge(
                "catalog_entries_applied",
                "The index of the catalog's newest entry on this node",
                self.catalog.applied().borrow().index,
            ),
        ];
        let stores = [
            ("A count of this node's blob storage since it started", self.blobs.counters()),
            ("A count of this node's queries and compaction since it started", self.traces.backend().counters()),
        ];
        for (help, counts) in stores {
            let counter = |(name, count)| Measure { name, help, kind: MeasureKind::Counter, value: count as f64 };
            measures.extend(counts.into_iter().map(counter));
        }
        measures
    }
}
