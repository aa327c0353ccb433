//! `reqpath agent`: packets in, from this host or from a file; spans out, to a cluster or to a file.

mod check_in;
mod cluster_rules;
mod signals;

use std::collections::BTreeSet;
use std::future::pending;
use std::io::ErrorKind::{QuotaExceeded, ReadOnlyFilesystem, StorageFull};
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use parking_lot::Mutex;
use reqpath_agent::{Boot, HostClock, HttpTransport, Shipper, ShipperConfig, Tally, UNWRITTEN_BYTES_MAX, Urls};
#[cfg(target_os = "linux")]
use reqpath_capture::live::SteadyClock;
use reqpath_capture::{HashedWord, Labels, Options, Report, Rules, Totals, file};
use reqpath_kubernetes::{Api, OwnNode};
use reqpath_platform::LocalDisk;
use reqpath_records::files::{self, FileError};
use reqpath_records::{NAME_BYTES_MAX, Name, Recorder};
use tokio::sync::{mpsc, watch};

use self::check_in::{CaptureState, CheckingIn};
use self::cluster_rules::ClusterRules;

/// While this many full reports wait for a slow disk, packets wait in the kernel's ring, which counts what it drops.
/// Under deep pipelines each takes up to 30 MiB.
pub const WAITING_REPORTS_MAX: usize = 1;
/// How long a stopping agent waits for the cluster before it leaves the rest in the spool.
const FAREWELL: Duration = Duration::from_secs(5);

/// Watch this host's traffic, or read a capture file, and report each call
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("destination").required(true))]
pub struct Args {
    /// Ship to these nodes: HTTP addresses, separated by commas
    #[arg(long, value_name = "URLS", group = "destination")]
    to: Option<Urls>,
    #[command(flatten)]
    credentials: crate::credentials::Credentials,
    /// Write call records to this file instead
    #[arg(long, value_name = "SPANS", group = "destination")]
    out: Option<PathBuf>,
    /// Only say what this host will and will not give, and why
    #[arg(long, group = "destination", conflicts_with = "pcap")]
    check: bool,
    /// Read this pcap or pcapng file instead of live traffic
    #[arg(long, value_name = "FILE")]
    pcap: Option<PathBuf>,
    /// This host's name, unique in the cluster [default: the machine's name, or the file's]
    #[arg(long, env = "REQPATH_HOST")]
    host: Option<String>,
    /// A TOML file that names services and routes
    #[arg(long, value_name = "FILE")]
    rules: Option<PathBuf>,
    /// List in this file the words that names hold only as hashes, from which to choose the rules' `words`
    #[arg(long, value_name = "FILE")]
    hashed_words: Option<PathBuf>,
    /// Labels for all of this host's processes, such as zone=eu-west-1a
    #[arg(long = "label", value_name = "KEY=VALUE", value_delimiter = ',', conflicts_with = "pcap")]
    labels: Vec<String>,
    /// In a pod: label processes by what the API server says of this Kubernetes node and its pods
    #[arg(long, value_name = "NAME", conflicts_with = "pcap")]
    kubernetes_node: Option<String>,
    /// Read only connections with one of these ports at either end
    #[arg(long = "port", value_name = "PORTS", value_delimiter = ',')]
    ports: Vec<u16>,
    /// Watch only these interfaces
    #[arg(long = "interface", value_name = "NAMES", value_delimiter = ',', conflicts_with = "pcap")]
    interfaces: Vec<String>,
    /// Watch this network namespace, by name or path, and ship from the agent's own
    #[arg(long, value_name = "NAMESPACE", conflicts_with = "pcap")]
    netns: Option<PathBuf>,
    /// Work from packets alone, and load no eBPF probes
    #[arg(long, env = "REQPATH_NO_PROBES", value_parser = clap::builder::BoolishValueParser::new())]
    no_probes: bool,
    /// Do not read inside TLS, and keep the other probes
    #[arg(long, env = "REQPATH_NO_TLS_PROBES", value_parser = clap::builder::BoolishValueParser::new())]
    no_tls_probes: bool,
    /// Make spans only for these addresses of the file, such as those of the host that recorded it
    #[arg(long, value_name = "ADDRESSES", value_delimiter = ',', requires = "pcap")]
    local: Vec<IpAddr>,
    /// Where batches wait until the cluster has them [default: reqpath-data/agent-HOST]
    #[arg(long, value_name = "DIR", conflicts_with_all = ["pcap", "out"])]
    spool: Option<PathBuf>,
    /// The spool's size. When it is full, new spans are dropped and counted
    #[arg(long, value_name = "MIB", default_value_t = 256, value_parser = clap::value_parser!(u32).range(1..))]
    spool_mib: u32,
}

type Sink<'a> = &'a mut dyn FnMut(Report) -> Result<()>;

type Clocks = (HostClock, Boot);

#[derive(Default)]
struct Flags {
    stop: AtomicBool,
    /// The earlier reports have been dealt with.
    awaits_report: AtomicBool,
    may_be_a_copy: AtomicBool,
}

/// Runs on a thread of its own until it is told to stop or its input ends.
type Source = Box<dyn FnOnce(&Flags, Option<&Tally>, Sink) -> Result<()> + Send>;

pub fn run(args: Args) -> Result<()> {
    let rules = args.rules.as_deref().map(Rules::read).transpose()?.unwrap_or_default();
    let kubernetes = args.kubernetes_node.clone().map(follow_kubernetes).transpose()?;
    let (hashed_words, listing) = args.hashed_words.as_deref().map(list_hashed_words).transpose()?.unzip();
    let options = Options {
        host: args.host_name()?,
        ports: args.ports.clone(),
        rules,
        labels: Labels::parse(&args.labels).map_err(anyhow::Error::msg).context("--label")?,
        kubernetes,
        marks_unknown_callers: args.out.is_none(),
        hash_key: Some(args.credentials.hash_key(args.to.as_ref())?),
        hashed_words,
    };
    if args.check {
        return check(&options, &args);
    }
    match args.pcap.clone() {
        Some(path) => capture(&args, options.host, (file_source(path, options, args.local.clone()), None), pending())?,
        None => capture_live(&args, options)?,
    }
    listing.map_or(Ok(()), |listing| listing.join().expect("listing does not panic"))
}

/// Rules change a running capture. Only their switches end it, and begin a new one.
fn capture_live(args: &Args, mut options: Options) -> Result<()> {
    let (sender, mut rules) = watch::channel(options.rules.clone());
    let state = Arc::<Mutex<CaptureState>>::default();
    if let Some(nodes) = args.to.clone() {
        let (cluster_rules, first) = ClusterRules::open(options.rules.clone(), &args.spool_folder(options.host))?;
        sender.send_replace(first);
        let (http, rules, capture) = (args.credentials.client_for(&nodes)?, sender.clone(), state.clone());
        // The list of hashed words ends when its last sender goes, and this thread never ends.
        let options = Options { hashed_words: None, ..options.clone() };
        CheckingIn { options, http, nodes, cluster_rules, rules, capture }.start()?;
    }
    let no_probes = args.no_probes;
    let switches = move |rules: &Rules| rules.captures().then(|| rules.probes() && !no_probes);
    loop {
        options.rules = rules.borrow_and_update().clone();
        let (before, mut watched) = (switches(&options.rules), rules.clone());
        let switched = async move { drop(watched.wait_for(|rules| switches(rules) != before).await) };
        if before.is_some() {
            let (source, clocks) = live_source(options.clone(), args, rules.clone(), state.clone())?;
            capture(args, options.host, (source, Some(clocks)), switched)?;
            state.lock().probes = None;
        } else {
            eprintln!("reqpath: the rules turn the capture off");
            runtime()?.block_on(async {
                tokio::select! {
                    () = either(signals::terminated(), switched) => Ok(()),
                    Err(cause) = ship_backlog(args, options.host) => Err(cause),
                }
            })?;
        }
        if signals::is_terminated() {
            return Ok(());
        }
    }
}

/// What the spool holds is still owed to the cluster while nothing is captured.
#[cfg(target_os = "linux")]
async fn ship_backlog(args: &Args, host: Name) -> Result<()> {
    let Some(urls) = args.to.clone() else { return Ok(()) };
    start_shipper(args, host, urls, Some(live_clocks(SteadyClock::start()))).await?.finish().await;
    Ok(())
}

#[cfg(not(target_os = "linux"))]
async fn ship_backlog(_: &Args, _: Name) -> Result<()> {
    Ok(())
}

/// The spool is free again when it returns, since the shipper's tasks end with their runtime.
fn capture(
    args: &Args,
    host: Name,
    (source, clocks): (Source, Option<Clocks>),
    until: impl Future<Output = ()> + Send + 'static,
) -> Result<()> {
    runtime()?.block_on(async {
        match (&args.out, args.to.clone()) {
            (Some(path), _) => write(&mut Reports::start(source, None, until)?, path, args.pcap.as_deref()).await,
            (None, urls) => {
                let shipper = start_shipper(args, host, urls.expect("clap asks for a destination"), clocks).await?;
                ship(&mut Reports::start(source, shipper.tally(), until)?, &shipper, args.pcap.is_none()).await
            }
        }
    })
}

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}

async fn either(one: impl Future<Output = ()>, other: impl Future<Output = ()>) {
    tokio::select! {
        () = one => {}
        () = other => {}
    }
}

/// The words may be values, so only the file's owner may read it. The thread ends when the capture does.
fn list_hashed_words(path: &Path) -> Result<(std::sync::mpsc::Sender<HashedWord>, JoinHandle<Result<()>>)> {
    let context = format!("--hashed-words {}", path.display());
    let opened = std::fs::File::options().append(true).create(true).mode(0o600).open(path);
    let (mut file, (listener, heard)) = (opened.context(context.clone())?, std::sync::mpsc::channel::<HashedWord>());
    let mut listed =
        BTreeSet::from_iter(std::fs::read_to_string(path).context(context.clone())?.lines().map(str::to_owned));
    let list = move || {
        let lines = heard.into_iter().map(|it| format!("{} {}", it.shown_as, it.word));
        lines.filter(|line| listed.insert(line.clone())).try_for_each(|line| writeln!(file, "{line}")).context(context)
    };
    Ok((listener, std::thread::Builder::new().name("hashed-words".into()).spawn(list)?))
}

/// On a thread of its own, so that the first list is under way while the capture opens.
fn follow_kubernetes(name: String) -> Result<OwnNode> {
    let (node, runtime) = (OwnNode::default(), runtime()?);
    let following = node.clone().follow(Api::in_pod().context("--kubernetes-node")?, name);
    std::thread::Builder::new().name("kubernetes".into()).spawn(move || runtime.block_on(following))?;
    Ok(node)
}

impl Args {
    fn spool_folder(&self, host: Name) -> PathBuf {
        let default = || Path::new("reqpath-data").join(format!("agent-{host}").replace('/', "-"));
        self.spool.clone().unwrap_or_else(default)
    }

    fn host_name(&self) -> Result<Name> {
        let machine = || gethostname::gethostname().to_string_lossy().into_owned();
        let name = match (&self.host, &self.pcap, &self.netns) {
            (Some(host), _, _) => host.clone(),
            (None, Some(path), _) => last_part(path),
            (None, None, Some(namespace)) => format!("{}-{}", machine(), last_part(namespace)),
            (None, None, None) => machine(),
        };
        ensure!((1..=NAME_BYTES_MAX).contains(&name.len()), "--host must be 1 to {NAME_BYTES_MAX} bytes long");
        Ok(Name::new(&name))
    }
}

pub fn last_part(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

fn file_source(path: PathBuf, options: Options, local: Vec<IpAddr>) -> Source {
    Box::new(move |flags, _, sink| file::read(&path, &options, &local, &flags.stop, sink))
}

#[cfg(target_os = "linux")]
fn scope(args: &Args) -> reqpath_capture::live::Scope {
    reqpath_capture::live::Scope {
        namespace: args.netns.clone(),
        interfaces: args.interfaces.clone(),
        without_probes: args.no_probes,
        without_tls_probes: args.no_tls_probes,
    }
}

/// It fails only if the agent could not run at all.
#[cfg(target_os = "linux")]
fn check(options: &Options, args: &Args) -> Result<()> {
    let findings = reqpath_capture::live::check(options, &scope(args))?;
    let width = findings.iter().map(|it| it.subject.chars().count()).max().unwrap_or(0);
    for finding in findings {
        println!(
            "{}",
            crate::program::harmless(&format!("{:4}  {:width$}  {}", finding.grade, finding.subject, finding.text))
        );
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn check(_: &Options, _: &Args) -> Result<()> {
    bail!("live capture needs Linux; record with tcpdump and pass --pcap")
}

#[cfg(target_os = "linux")]
fn live_source(
    options: Options,
    args: &Args,
    mut rules: watch::Receiver<Rules>,
    state: Arc<Mutex<CaptureState>>,
) -> Result<(Source, Clocks)> {
    use reqpath_capture::live::{Capture, Tap};
    // Under a flood, reports of tens of megabytes come and go many times a second. Kept for the usual second, their
    // memory would take the agent past its limit.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 0);
    let clock = SteadyClock::start();
    let scope = scope(args);
    let tap = Tap::open(&scope, clock)?;
    let nodes = args.to.clone().filter(|_| scope.namespace.is_none());
    let source: Source = Box::new(move |flags, tally, sink| {
        let capture = Capture::open(&options, &scope, tap, clock)?;
        if let Some(nodes) = nodes {
            capture.leave_out_own_calls(move || nodes.resolve())?;
        }
        eprintln!("reqpath: capturing as host {}", options.host);
        let tell = |spans| tally.into_iter().for_each(|tally| tally.add(spans));
        state.lock().probes = Some(capture.probes());
        let new_rules = || {
            let has_changed = rules.has_changed().unwrap_or(false);
            has_changed.then(|| Options { rules: rules.borrow_and_update().clone(), ..options.clone() })
        };
        let sink = |report: Report| {
            let counts = report.unnamed_routes.iter();
            counts.for_each(|&(route, count)| *state.lock().unnamed_routes.entry(route).or_default() += count);
            sink(report)
        };
        let is_sink_ready = || flags.awaits_report.load(Ordering::Relaxed);
        capture.run([&flags.stop, &flags.may_be_a_copy], tell, is_sink_ready, new_rules, sink)
    });
    Ok((source, live_clocks(clock)))
}

#[cfg(target_os = "linux")]
fn live_clocks(clock: SteadyClock) -> Clocks {
    let id = SteadyClock::boot_id().unwrap_or_else(|| Boot::unique().id);
    (Arc::new(move || clock.now_ns()), Boot { id, uptime_ns: Arc::new(SteadyClock::uptime_ns) })
}

#[cfg(not(target_os = "linux"))]
fn live_source(
    _: Options,
    _: &Args,
    _: watch::Receiver<Rules>,
    _: Arc<Mutex<CaptureState>>,
) -> Result<(Source, Clocks)> {
    bail!("live capture needs Linux; record with tcpdump and pass --pcap")
}

/// A running source. A signal or a switch of the rules tells it to stop.
struct Reports {
    received: mpsc::Receiver<Result<Report>>,
    signalled: watch::Receiver<()>,
    flags: Arc<Flags>,
    ended: bool,
    totals: Totals,
}

impl Reports {
    fn start(
        source: Source,
        tally: Option<Arc<Tally>>,
        until: impl Future<Output = ()> + Send + 'static,
    ) -> Result<Self> {
        let (sender, received) = mpsc::channel(WAITING_REPORTS_MAX);
        let (tell, signalled) = watch::channel(());
        let flags = Arc::new(Flags::default());
        let (of_signals, of_source) = (flags.clone(), flags.clone());
        let stopped = either(signals::terminated(), until);
        tokio::spawn(async move {
            stopped.await;
            of_signals.stop.store(true, Ordering::Relaxed);
            tell.send_replace(());
        });
        let runtime = tokio::runtime::Handle::current();
        std::thread::Builder::new().name("capture".into()).spawn(move || {
            let mut send = |report: Report| {
                let is_full = report.batch.spans.len() >= reqpath_capture::WAITING_SPANS_MAX;
                sender.blocking_send(Ok(report)).map_err(|_| anyhow!("the agent is stopping"))?;
                // With a third one begun, a starved agent would pass its memory limit.
                if is_full {
                    drop(runtime.block_on(sender.reserve()));
                }
                Ok(())
            };
            if let Err(cause) = source(&of_source, tally.as_deref(), &mut send) {
                drop(sender.blocking_send(Err(cause)));
            }
        })?;
        Ok(Reports { received, signalled, flags, ended: false, totals: Totals::default() })
    }

    async fn next(&mut self) -> Result<Option<Report>> {
        if self.ended {
            eprintln!("reqpath: {}", self.totals);
            return Ok(None);
        }
        self.flags.awaits_report.store(true, Ordering::Relaxed);
        let report = self.received.recv().await.context("the capture thread has died")??;
        self.flags.awaits_report.store(false, Ordering::Relaxed);
        self.ended = report.batch.last;
        self.totals.add(&report);
        Ok(Some(report))
    }
}

async fn write(reports: &mut Reports, path: &Path, input: Option<&Path>) -> Result<()> {
    input.map_or(Ok(()), |input| files::check_apart(input, path))?;
    // A source that cannot start leaves an earlier output alone.
    let mut next = reports.next().await?;
    let (mut output, mut recorder) = (files::create(path)?, Recorder::default());
    while let Some(report) = next {
        let lines = files::to_lines(recorder.records(&report.batch, report.missed_since_ns));
        let written = output.write_all(&lines);
        written.and_then(|()| output.flush()).map_err(|cause| FileError::new(path, None, cause))?;
        next = reports.next().await?;
    }
    Ok(output.finish().map_err(|cause| FileError::new(path, None, cause))?)
}

/// A live source brings its own clock, and needs a spool on disk as it cannot be read again.
async fn start_shipper(args: &Args, host: Name, urls: Urls, live_clocks: Option<Clocks>) -> Result<Shipper> {
    let http = args.credentials.client_for(&urls)?;
    let mut config =
        ShipperConfig { spool_bytes_max: u64::from(args.spool_mib) << 20, ..ShipperConfig::new(host, urls) };
    if let Some(clocks) = live_clocks {
        let folder = args.spool_folder(host);
        match LocalDisk::open(folder.clone()).and_then(|disk| Ok((disk, Tally::open(&folder)?))) {
            Ok((disk, tally)) => {
                config.disk = Some(Arc::new(disk));
                config.tally = Some(Arc::new(tally));
            }
            // A host whose disk has failed is one worth tracing.
            Err(cause)
                if matches!(cause.kind(), ReadOnlyFilesystem | StorageFull | QuotaExceeded)
                    || cause.raw_os_error() == Some(libc::EIO) =>
            {
                tracing::error!(%cause, "cannot open the spool; until the next start, batches are kept only in memory");
                config.spool_bytes_max = config.spool_bytes_max.min(UNWRITTEN_BYTES_MAX);
            }
            Err(cause) => {
                return Err(cause).context("cannot open the spool (each agent needs its own --host and --spool)");
            }
        }
        (config.clock, config.boot) = clocks;
    }
    let has_no_spool = args.pcap.is_none() && config.tally.is_none();
    let shipper = Shipper::start(config, Arc::new(HttpTransport(http))).await?;
    shipper.count_unseen("spool_write_errors", has_no_spool.into());
    Ok(shipper)
}

async fn ship(reports: &mut Reports, shipper: &Shipper, is_live: bool) -> Result<()> {
    let mut signalled = reports.signalled.clone();
    let all_shipped = async {
        let (mut has_greeted, mut has_waited) = (false, false);
        while let Some(Report { batch, unseen, gap, .. }) = reports.next().await? {
            if !std::mem::replace(&mut has_greeted, true) {
                shipper.greet(batch.addresses.clone()).await;
            }
            reports.flags.may_be_a_copy.fetch_or(shipper.may_be_a_copy(), Ordering::Relaxed);
            unseen.into_iter().for_each(|(reason, amount)| shipper.count_unseen(reason, amount));
            gap.into_iter().for_each(|gap| shipper.note_gap(gap));
            match is_live {
                true if has_waited => shipper.ship_in_haste(batch).await,
                true => shipper.ship(batch).await,
                false => shipper.ship_waiting(batch).await,
            }
            // A report comes unasked only if it is full, and the next would hold the capture up.
            has_waited = !reports.received.is_empty();
        }
        shipper.finish().await;
        Ok(())
    };
    let out_of_patience = async {
        drop(signalled.changed().await);
        tokio::time::sleep(FAREWELL).await;
    };
    tokio::select! {
        result = all_shipped => return result,
        () = out_of_patience => {}
    }
    let status = shipper.status();
    let left = status.report.in_flight;
    if !is_live {
        bail!("stopped with {left} spans not acknowledged");
    }
    eprintln!("reqpath: {} spans stay in the spool until the next start", left - status.unwritten_spans);
    if status.unwritten_spans > 0 {
        eprintln!("reqpath: {} spans are lost, as the spool's disk did not take them", status.unwritten_spans);
    }
    Ok(())
}
