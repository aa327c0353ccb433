//! A workload file as written. `docs/reference/workloads.md` describes each key.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use toml::Spanned;

use crate::bounded::{Amount, Between, Count, Factor, LogNormal, Share, Within};

/// A name that must be defined elsewhere in the file, with its place for the error if it is not.
pub type Reference = Spanned<String>;

#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct File {
    pub seconds: Option<Amount>,
    pub cells: Count<1, 10_000>,
    pub connected: Option<Connected>,
    pub bursts: Option<Bursts>,
    pub agents: Agents,
    pub runtime: BTreeMap<String, Runtime>,
    pub domains: Vec<Domain>,
    pub service: Vec<Service>,
    pub incident: Incident,
}

/// Makes the cells copies of one another that call each other, and each process a pod with an address of its own.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Connected {
    /// Those of one cell.
    pub hosts: Count<1, 5000>,
}

/// Now and then, each kind of user request comes more often. The mean rate stays as stated.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bursts {
    pub every_s: Within<1, 1_000_000>,
    pub length_s: Amount,
    pub factor: Within<1, 100>,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Agents {
    pub clock_offset_ms: Between,
    pub clock_drift_ppm: Within<0, 400>,
    pub late_share: Share,
    pub late_s: Within<0, 60>,
    pub loss: Option<Loss>,
}

/// Bursts in which an agent misses every span that begins, as when its capture buffer overflows.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Loss {
    pub every_s: Within<1, 1_000_000>,
    pub length_ms: Amount,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Runtime {
    pub cores: Count<1, 256>,
    pub wake_us: LogNormal,
    pub work_us: LogNormal,
    pub request_us: LogNormal,
    pub response_us: LogNormal,
    pub send_us: LogNormal,
    pub handoff_us: LogNormal,
    pub reverse: Share,
    pub shuffle: Share,
    pub group: Share,
    pub yield_chance: Share,
    pub collector: Option<Collector>,
    pub threads: Option<Count<1, 1_000_000>>,
    pub connections: Option<Count<1, 1_000_000>>,
    pub reuse_oldest: bool,
    pub fail_fast: bool,
    pub pipelines: bool,
    pub workers: Option<Workers>,
    pub observed_by: Option<ObservedBy>,
    /// It reads all that is waiting before it acts on any.
    pub reads_ahead: bool,
}

/// The rule by which probes would follow a process's requests.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ObservedBy {
    LastRead,
    Context,
    Goroutine,
    Thread,
}

/// What an agent's worker ids would mean for a process.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Workers {
    /// Each of its `threads` is a process that serves one request at a time, over connections of its own.
    Prefork,
    /// Each of its `cores` is a process that serves all the requests of its connections.
    EventLoops,
    /// Any of its `threads` handles any message, so the ids mislead.
    Unrelated,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Collector {
    pub every_tasks: Count<1, 100_000_000>,
    pub length_ms: LogNormal,
    /// All of them if not given.
    pub cores: Option<Count<1, 256>>,
    #[serde(default)]
    pub assist_chance: Share,
    #[serde(default)]
    pub slowdown: Factor,
}

/// What sets the cells of one line of business apart from the others.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Domain {
    pub name: Reference,
    pub runtime: Option<Reference>,
    #[serde(default)]
    pub load: Factor,
    #[serde(default)]
    pub slowness: Factor,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Service {
    pub name: Reference,
    pub runtime: Option<Reference>,
    #[serde(default)]
    pub per_domain: bool,
    #[serde(default)]
    pub replicas: Count<1, 1000>,
    pub hosts_of: Option<Reference>,
    #[serde(default)]
    pub no_agent: bool,
    #[serde(default)]
    pub reached_by: Route,
    pub port: Option<u16>,
    #[serde(default)]
    pub connections: Connections,
    pub pool: Option<Count<1, 1_000_000>>,
    pub pool_wait_ms: Option<Within<1, 1_000_000>>,
    #[serde(default)]
    pub spread: Count<1, 1000>,
    pub sheds_at: Option<Count<1, 20_000>>,
    pub pod_life_s: Option<Within<1, 100_000_000>>,
    #[serde(default)]
    pub users_per_s: Amount,
    #[serde(default)]
    pub endpoint: Vec<Endpoint>,
    #[serde(default)]
    pub timers: Vec<Timer>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Route {
    #[default]
    Address,
    /// The caller sees one address for all replicas.
    VirtualIp,
    /// As behind a virtual IP, and the callee sees a translated address for the caller too.
    Nat,
}

/// How callers use their connections to a service.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Connections {
    /// Each carries one call at a time, and is kept.
    #[default]
    Pooled,
    SingleUse,
    /// One carries all of a caller's calls at once.
    Multiplexed,
    /// The same for callers whose runtime `pipelines`. Others pool.
    Pipelined,
}

/// What a step's calls have in common with their request, for an agent that compares values.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Value {
    Request,
    /// The latest reply to the request held it.
    Reply,
    /// It is in many requests, so it names the newest of them.
    HotKey,
}

impl Service {
    pub fn has_users(&self) -> bool {
        self.users_per_s.0 > 0.0 || self.endpoint.iter().any(|endpoint| endpoint.users_per_s.0 > 0.0)
    }
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    pub method: Reference,
    #[serde(default)]
    pub plan: Vec<Step>,
    #[serde(default)]
    pub users_per_s: Amount,
    #[serde(default)]
    pub error_chance: Share,
    pub req_bytes: Option<Between>,
    pub resp_bytes: Option<Between>,
}

/// Waits, if it has `wait_ms`, and then makes all its calls at once.
#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Step {
    pub wait_ms: Option<LogNormal>,
    pub call: Vec<Reference>,
    pub chance: Option<Share>,
    pub times: Option<Between>,
    pub width: Option<Between>,
    pub tail: Option<Within<0, 10>>,
    pub shares: Option<Value>,
    pub timeout_ms: Option<Within<1, 1_000_000>>,
    pub retries: Count<0, 10>,
    pub backoff_ms: Amount,
    pub optional: bool,
    pub detached: bool,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Timer {
    pub every_ms: Within<1, 100_000_000>,
    pub call: Reference,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Incident {
    /// Without it the incident happens only when an option asks for it.
    pub during_s: Option<Between>,
    pub every_s: Option<Within<1, 1_000_000>>,
    pub effects: Vec<Effect>,
    /// It harms only each service's last instance.
    #[serde(skip)]
    pub is_release: bool,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Effect {
    pub service: Reference,
    /// All of them if empty.
    #[serde(default)]
    pub domains: Vec<Reference>,
    #[serde(default)]
    pub waits: Factor,
    #[serde(default)]
    pub gaps: Factor,
    #[serde(default)]
    pub error_chance: Share,
    /// It begins this long into the incident.
    #[serde(default)]
    pub after_s: Within<0, 1_000_000>,
}
