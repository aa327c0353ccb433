//! The cluster's status, with each host's account from its owner or, if that is away, from the owner's checkpoint.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use reqpath_blobs::Registry;
use reqpath_catalog::{DraftStatus, HostAccount, HostPartition, Intake, Lag, Worker, add_intake};
use reqpath_records::Name;
use reqpath_records::status::{Ledger, Status, StorageStatus};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::Pipelines;
use crate::host_states::{load_accounts, resumes};
use crate::linking::HostStates;

/// An owner that heartbeats is waited for this long, since working out its host states here would only add to its
/// trouble.
const ANSWER_LIMIT: Duration = Duration::from_secs(4);
/// Host states that wait for a blob may wait for minutes, and the rest of the status is needed most meanwhile.
const BLOB_WAIT: Duration = Duration::from_secs(1);
const WHOLE_WAIT: Duration = Duration::from_secs(2);
const RECEIPTS_WAIT: Duration = Duration::from_millis(200);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Of some host partitions of hosts, as of at least a given position in the ingest log.
#[derive(Default, Serialize, Deserialize)]
pub struct Accounts {
    #[serde(rename = "groups")]
    host_partitions: Vec<HostPartition>,
    hosts: Vec<HostAccount>,
    forgotten: Ledger,
    /// At least this many of their spans were pending at that position.
    were_pending: u64,
    #[serde(default)]
    lag: Lag,
    /// Any of the fleet's silent hosts whose services this worker has seen answer, with when they last did.
    #[serde(default)]
    silent_servers: Vec<(Name, i64)>,
}

impl Accounts {
    fn of(host_states: &HostStates, position: u64, now_ns: i64) -> Self {
        let mut forgotten = Ledger::default();
        host_states.host_partitions.values().for_each(|kept| add_intake(&mut forgotten, &kept.forgotten));
        let hosts = host_states.hosts.iter().map(|(&host, host_state)| HostAccount {
            host,
            heard_ns: host_state.heard.time_ns,
            watermark_ns: host_state.reported_ns().min(host_state.clashing_agent_missed_since_ns().unwrap_or(i64::MAX)),
            present_ns: host_state.present_ns(),
            is_closed: host_state.account.has_stopped(),
            retired: host_state.account.retired,
            ledger: host_state.ledger(),
            unproven: host_state.account.unproven(),
            gaps: host_state.account.gaps(),
            losses: host_state.loss_periods(),
            capture_losses: host_state.capture_losses.periods().to_vec(),
            long_requests: host_state.long_requests.0.iter().copied().chain(host_state.overdue(now_ns)).collect(),
            held_calls: host_state.held_calls(now_ns),
        });
        let pending: u64 = host_states.hosts.values().map(|host_state| host_state.pending()).sum();
        // Host states that lack receipts take sealed spans for pending.
        let were_pending =
            if host_states.receipts_position >= position { pending + host_states.sealed_since(position) } else { 0 };
        let lag = host_states.hosts.values().map(|host_state| host_state.lag(now_ns)).fold(Lag::default(), Lag::max);
        let host_partitions = host_states.host_partitions.keys().copied().collect();
        Accounts { host_partitions, hosts: hosts.collect(), forgotten, were_pending, lag, silent_servers: Vec::new() }
    }
}

impl Pipelines {
    /// Of the hosts that this node owns. Empty if it cannot read the ingest log up to `position` in good time.
    pub async fn accounts(&self, position: u64) -> Accounts {
        let (Some(main), began) = (self.lease.backlog_pipeline(), Instant::now()) else { return Accounts::default() };
        let silent_servers = main.assembled.lock().silent_servers.clone();
        // The others answer at once, and know nothing yet of the traces that this one lets go on while it waits here.
        let lag_as_asked = main.lag(Lag::default(), self.context.catalog.now_ns());
        loop {
            let is_patient = began.elapsed() < BLOB_WAIT;
            let is_done = |host_states: &HostStates| {
                let is_loading = is_patient && host_states.loading.values().any(|loading| !loading.is_stuck);
                let has_receipts = host_states.receipts_position >= position || began.elapsed() > RECEIPTS_WAIT;
                host_states.log_objects_position >= position && has_receipts && !is_loading
            };
            if let Some(host_states) = Some(main.host_states.lock()).filter(|host_states| is_done(host_states)) {
                let now_ns = self.context.catalog.now_ns();
                let accounts = Accounts::of(&host_states, position, now_ns);
                return Accounts { lag: main.lag(accounts.lag, now_ns).max(lag_as_asked), silent_servers, ..accounts };
            }
            if began.elapsed() > ANSWER_LIMIT || !is_patient && self.has_blobs_out_of_reach() {
                return Accounts::default();
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn has_blobs_out_of_reach(&self) -> bool {
        let peers = self.context.catalog.peers();
        self.context.catalog.read(|state| state.blobs.totals(&peers).blobs_unreachable > 0)
    }

    /// `ask` gives a node's [`accounts`](Self::accounts).
    pub async fn status<Answer>(&self, ask: impl Fn(Worker, u64, Duration) -> Answer) -> Result<Status, String>
    where
        Answer: Future<Output = Option<Accounts>>,
    {
        let began = Instant::now();
        loop {
            let lists_hosts = self.context.catalog.read(|state| state.has_moved_on());
            let mut draft = self.context.catalog.draft_status().await.map_err(|cause| cause.to_string())?;
            draft.status.storage.store_fault = self.context.blobs.store_fault();
            let intake = self.gather(&draft, &ask).await;
            // An operator needs the status most when blobs are out of reach, but that often passes in moments.
            let StorageStatus { blobs_lost, blobs_unreachable, .. } = draft.status.storage;
            let lacks_blobs = blobs_lost > 0 || blobs_unreachable > 0 && began.elapsed() > WHOLE_WAIT;
            let lacks_blobs = lacks_blobs || draft.status.storage.store_fault.is_some();
            if lists_hosts && (intake.unknown.is_empty() || lacks_blobs) {
                return Ok(draft.finish(intake));
            }
            if began.elapsed() > ANSWER_LIMIT {
                return Err("some hosts' accounts cannot be read just now".into());
            }
            sleep(RETRY_AFTER).await;
        }
    }

    async fn gather<Answer>(&self, draft: &DraftStatus, ask: &impl Fn(Worker, u64, Duration) -> Answer) -> Intake
    where
        Answer: Future<Output = Option<Accounts>>,
    {
        let context = &self.context;
        let ask_while_heard = async |worker: &Worker| {
            let falls_quiet = async {
                while context.catalog.read(|state| state.is_heartbeating(worker)) {
                    sleep(RETRY_AFTER).await;
                }
            };
            tokio::select! {
                biased;
                () = falls_quiet => None,
                answer = ask(worker.clone(), draft.position, ANSWER_LIMIT) => answer,
            }
        };
        let (mut unknown, mut intake) = (BTreeSet::from_iter(HostPartition::all()), Intake::default());
        let mut add = |accounts: Accounts, unknown: &mut BTreeSet<HostPartition>| {
            for &(host, served_ns) in &accounts.silent_servers {
                intake.served_ns.entry(host).and_modify(|ns| *ns = served_ns.max(*ns)).or_insert(served_ns);
            }
            // Two workers may both answer for a host partition that is being handed over.
            if accounts.host_partitions.iter().all(|host_partition| unknown.contains(host_partition)) {
                accounts.host_partitions.iter().for_each(|host_partition| _ = unknown.remove(host_partition));
                intake.hosts.extend(accounts.hosts);
                intake.were_pending += accounts.were_pending;
                intake.lag = intake.lag.max(accounts.lag);
                add_intake(&mut intake.forgotten, &accounts.forgotten);
            }
        };
        let answers = join_all(draft.workers.iter().map(ask_while_heard)).await;
        let silent = draft.workers.iter().zip(&answers).filter(|(_, answer)| answer.is_none());
        let silent = silent.map(|(worker, _)| worker.node).collect();
        answers.into_iter().flatten().for_each(|accounts| add(accounts, &mut unknown));
        let resumes = context.catalog.read(|state| {
            let is_away = |owner| state.roster.worker(owner).is_none_or(|worker| !state.is_heartbeating(worker));
            let owner_is_away =
                |&host_partition: &HostPartition| is_away(state.host_partitions.get(host_partition).owner);
            resumes(
                unknown
                    .iter()
                    .copied()
                    .filter(owner_is_away)
                    .map(|host_partition| (host_partition, state.host_partitions.get(host_partition))),
            )
        });
        let loads = resumes
            .iter()
            .map(|(resume, host_partitions)| timeout(ANSWER_LIMIT, load_accounts(context, resume, host_partitions)));
        for host_states in join_all(loads).await.into_iter().flatten().flatten() {
            add(Accounts::of(&host_states, draft.position, context.catalog.now_ns()), &mut unknown);
        }
        Intake { unknown, silent, ..intake }
    }
}
