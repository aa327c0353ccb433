//! A live agent's thread that tells the cluster of the agent, and fetches its rules.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use procfs::process::Process;
use reqpath_agent::Urls;
use reqpath_capture::{Options, Rules};
use reqpath_records::Name;
use reqpath_rollout::{Answer, CHECK_IN_INTERVAL, CHECK_IN_PATH, CheckIn, UNNAMED_ROUTES_MAX};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::cluster_rules::ClusterRules;

const ANSWER_LIMIT: Duration = Duration::from_secs(2);
/// A link of 100 kbit/s carries this much of the rules within that limit. The rest is fetched beside the check-ins.
const TEXT_BYTES_MAX: usize = 16 << 10;
/// The same link carries the largest rules within this time.
const FETCH_LIMIT: Duration = Duration::from_secs(120);
/// Nodes of an earlier release refuse a check-in, and count that.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(60);
/// By then the capture has taken up new rules, so the next check-in can report them.
const PAUSE_AFTER_CHANGE: Duration = Duration::from_secs(1);
/// The rates of unnamed routes are averaged over about this long.
const RATE_MEMORY_S: f32 = 20.0;
const RATE_MIN: f32 = 0.05;

/// What the capture has to tell.
#[derive(Default)]
pub struct CaptureState {
    /// `None` while nothing is captured.
    pub probes: Option<Name>,
    /// Since the last check-in.
    pub unnamed_routes: HashMap<Name, u64>,
}

pub struct CheckingIn {
    pub options: Options,
    pub http: reqwest::Client,
    pub nodes: Urls,
    pub cluster_rules: ClusterRules,
    pub rules: watch::Sender<Rules>,
    pub capture: Arc<Mutex<CaptureState>>,
}

impl CheckingIn {
    /// It lasts as long as the process, so it goes on while the capture is turned off.
    pub fn start(self) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::Builder::new().name("check-in".into()).spawn(move || runtime.block_on(self.run()))?;
        Ok(())
    }

    async fn run(mut self) {
        let mut check_in = CheckIn {
            host: self.options.host.to_string(),
            version: env!("CARGO_PKG_VERSION").into(),
            kernel: std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default().trim().into(),
            is_restricted: !self.options.rules.lets_cluster_reveal(),
            text_bytes_max: Some(TEXT_BYTES_MAX),
            ..CheckIn::default()
        };
        let (mut node, mut rates) = (self.options.host.stable_hash() as usize, HashMap::new());
        let (mut last, mut cpu_s, mut pause) = (Instant::now(), own_usage().0, PAUSE_AFTER_CHANGE);
        let mut fetching = JoinSet::new();
        loop {
            tokio::select! {
                () = tokio::time::sleep(pause) => {}
                Some(Ok(Ok(answer))) = fetching.join_next() => self.cluster_rules.keep_texts(answer),
            }
            let (seconds, (used_s, memory_bytes)) = (last.elapsed().as_secs_f32(), own_usage());
            check_in.cpu_percent = 100.0 * (used_s - cpu_s) as f32 / seconds;
            (last, cpu_s, check_in.memory_bytes) = (Instant::now(), used_s, memory_bytes);
            check_in.labels = self.labels();
            let rules = &self.cluster_rules;
            (check_in.received, check_in.applied, check_in.refusal) =
                (rules.received(), rules.applied.clone(), rules.refusal.clone());
            let (probes, counts) = {
                let mut capture = self.capture.lock();
                (capture.probes, std::mem::take(&mut capture.unnamed_routes))
            };
            check_in.is_capturing = probes.is_some();
            check_in.probes = probes.map_or("the capture is off".into(), |it| it.to_string());
            check_in.unnamed_routes = busiest(&mut rates, counts, seconds);
            pause = match self.post(&mut node, &check_in).await {
                Ok(answer) => {
                    let rules = self.cluster_rules.take(answer);
                    if self.cluster_rules.lacks_text && fetching.is_empty() {
                        let received = self.cluster_rules.received();
                        let for_all = CheckIn { received, text_bytes_max: Some(usize::MAX), ..check_in.clone() };
                        fetching.spawn(self.ask(node, &for_all, FETCH_LIMIT));
                    }
                    rules.map_or(CHECK_IN_INTERVAL, |rules| {
                        self.rules.send_replace(rules);
                        rates.clear();
                        PAUSE_AFTER_CHANGE
                    })
                }
                Err(cause) if cause.status().is_some_and(|status| status.is_client_error()) => PAUSE_AFTER_REFUSAL,
                // The shipper reports nodes that cannot be reached.
                Err(_) => CHECK_IN_INTERVAL,
            };
        }
    }

    /// Until Kubernetes has told the zone, the saved sets do. With none, the cluster would take that zone's rules away.
    fn labels(&self) -> BTreeMap<String, String> {
        let is_unknown = self.options.kubernetes.as_ref().is_some_and(|node| !node.knows_zone());
        let saved = self.cluster_rules.zone().filter(|_| is_unknown).map(|zone| ("zone".into(), zone.clone()));
        saved.into_iter().chain(self.options.host_labels()).collect()
    }

    fn ask(
        &self,
        node: usize,
        check_in: &CheckIn,
        limit: Duration,
    ) -> impl Future<Output = reqwest::Result<Answer>> + use<> {
        let request = self.http.post(format!("{}{CHECK_IN_PATH}", self.nodes.as_slice()[node])).json(check_in);
        async move { request.timeout(limit).send().await?.error_for_status()?.json().await }
    }

    /// Keeps to one node for as long as that answers.
    async fn post(&self, node: &mut usize, check_in: &CheckIn) -> reqwest::Result<Answer> {
        let (urls, mut tried) = (self.nodes.as_slice(), 0);
        loop {
            *node %= urls.len();
            let answer = self.ask(*node, check_in, ANSWER_LIMIT).await;
            tried += 1;
            if answer.is_ok() || tried == urls.len() {
                return answer;
            }
            *node += 1;
        }
    }
}

/// CPU seconds so far, and resident bytes.
fn own_usage() -> (f64, u64) {
    let Ok(stat) = Process::myself().and_then(|process| process.stat()) else { return (0.0, 0) };
    ((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64, stat.rss * procfs::page_size())
}

fn busiest(rates: &mut HashMap<Name, f32>, counts: HashMap<Name, u64>, seconds: f32) -> BTreeMap<String, f32> {
    let kept = (-seconds / RATE_MEMORY_S).exp();
    rates.values_mut().for_each(|rate| *rate *= kept);
    for (route, count) in counts {
        let rate = count as f32 / seconds;
        rates.entry(route).and_modify(|average| *average += (1.0 - kept) * rate).or_insert(rate);
    }
    rates.retain(|_, rate| *rate >= RATE_MIN);
    let mut routes = Vec::from_iter(rates.iter().map(|(route, &rate)| (route.to_string(), rate)));
    routes.sort_by(|one, other| other.1.total_cmp(&one.1));
    routes.into_iter().take(UNNAMED_ROUTES_MAX).collect()
}
