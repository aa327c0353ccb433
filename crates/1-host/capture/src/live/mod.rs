//! Spans from the packets of a running Linux host, and from probes on its sockets.

mod actors;
mod ages;
mod census;
mod check;
mod clients;
mod clock;
mod conntrack;
mod control_groups;
mod environment;
mod evidence;
mod filter;
mod hasty;
mod holders;
mod hops;
mod interfaces;
mod labelling;
mod muting;
mod names;
pub(crate) mod naming;
mod neighbours;
mod netlink;
mod owners;
mod polling;
mod probing;
mod processes;
mod programs;
mod resolvers;
mod ring;
mod runtimes;
mod servers;
mod sockets;
mod solicitations;
mod strain;
mod tls;
mod unix_peers;
mod unix_streams;

use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, anyhow};
use nix::sched::{CloneFlags, setns};
use reqpath_records::{Blindness, CaptureGap, Loss, MILLISECOND_NS, Name, SECOND_NS};
use reqpath_wire::{Names, WATERMARK_LAG_NS};

use self::census::Census;
pub use self::check::{Finding, check};
use self::clock::Restamper;
pub use self::clock::SteadyClock;
use self::evidence::Evidence;
use self::interfaces::Interfaces;
use self::owners::HostOwners;
use self::polling::Polling;
use self::probing::Probing;
use self::ring::{BLOCK_TIMEOUT_MS, Ring};
use self::solicitations::Solicitations;
use self::strain::StrainMeter;
use crate::blind_spots::EVEN;
use crate::packet::Packet;
use crate::tracker::Tracker;
use crate::{BATCH_NS, Options, Report};

/// A packet is in a block that is ready within two of the ring's time-outs.
const RING_DELAY_NS: i64 = (2 * BLOCK_TIMEOUT_MS as i64 + 10) * MILLISECOND_NS;

const REMEMBERED_MAX: usize = 16_384;

/// Where to look. By default, at every interface of the agent's own network namespace.
#[derive(Clone, Debug, Default)]
pub struct Scope {
    /// A name that `ip netns` knows, or a path such as `/proc/1234/ns/net`.
    pub namespace: Option<PathBuf>,
    pub interfaces: Vec<String>,
    pub without_probes: bool,
    pub without_tls_probes: bool,
}

impl Scope {
    fn enter(&self) -> Result<()> {
        self.namespace.as_ref().map_or(Ok(()), |namespace| enter(&Path::new("/run/netns").join(namespace)))
    }
}

/// Keeps packets for a [`Capture`] that is yet to start. An agent opens it before anything else, since calls are in no
/// count until then, and reading its spool and the host's processes can take long.
pub struct Tap {
    ring: Ring,
    interfaces: Interfaces,
    opened_ns: i64,
}

impl Tap {
    pub fn open(scope: &Scope, clock: SteadyClock) -> Result<Tap> {
        // Under a flood, huge pages that are partly in use would add 40 MiB to the agent's peak.
        _ = nix::sys::prctl::set_thp_disable(true);
        let open = || {
            scope.enter()?;
            let interfaces = Interfaces::open(&scope.interfaces)?;
            let ring = Ring::open(&filter::tcp(&interfaces.indexes)).map_err(refused)?;
            Ok(Tap { ring, interfaces, opened_ns: clock.now_ns() })
        };
        // The caller stays in its own namespace.
        std::thread::scope(|threads| threads.spawn(open).join().expect("opening does not panic"))
    }
}

/// How the host's sockets are known.
enum Sockets {
    Probed(Box<Probing>),
    Polled(Box<Polling>),
}

pub struct Capture {
    ring: Ring,
    interfaces: Interfaces,
    solicitations: Solicitations,
    sockets: Sockets,
    evidence: Evidence,
    strain: StrainMeter,
    tracker: Tracker<HostOwners>,
    clock: SteadyClock,
    restamper: Restamper,
    /// Every packet before this time has been handled.
    handled_ns: i64,
    /// Packets have been dropped since this time, if at all.
    drops_counted_ns: i64,
    /// Packets or probes' events, since the last report.
    has_dropped: bool,
    reported_ns: i64,
    /// An address may have left by this time, and earlier packets are still to be handled.
    addresses_changed_ns: Option<i64>,
}

impl Capture {
    /// The calling thread moves into the scope's namespace and stays there.
    pub fn open(options: &Options, scope: &Scope, tap: Tap, clock: SteadyClock) -> Result<Capture> {
        scope.enter()?;
        let Tap { ring, interfaces, opened_ns: now_ns } = tap;
        let census = Census::new(options).context("cannot look up sockets")?;
        let enters_containers = census.enters_containers;
        warn_of_hidden_processes();
        let mut owners = HostOwners::new(census, clock, now_ns).context("cannot look at the network namespace")?;
        owners.scope = interfaces.scope();
        let with_probes = !scope.without_probes && options.rules.probes();
        let (sockets, state) = match with_probes.then(|| Probing::start(&owners, scope)) {
            Some(Ok(probing)) => (Sockets::Probed(Box::new(probing)), "probed".into()),
            other => {
                let hindrance = other.and_then(Result::err).map(|cause| format!("probing {cause}"));
                hindrance.iter().for_each(|hindrance| tracing::warn!("working from packets alone, as {hindrance}"));
                let polling = Polling::start(&owners, &interfaces.indexes, enters_containers)?;
                (Sockets::Polled(Box::new(polling)), hindrance.unwrap_or_else(|| "probing is turned off".into()))
            }
        };
        let evidence = Evidence::new(&state, options, owners.muted.clone());
        let mut tracker = Tracker::new(options, owners, Names::new(&options.rules.routes()), rand::random());
        // Earlier calls are captured too, but their sockets may be gone before anyone has asked whose they were.
        tracker.cutter.begin(clock.now_ns());
        if matches!(sockets, Sockets::Probed(_)) {
            // Until the probes had loaded, packets were taken and Unix sockets were not.
            tracker.blind_spots.add(Blindness::UnixPeer, None, [now_ns, clock.now_ns()], EVEN);
        }
        Ok(Capture {
            ring,
            interfaces,
            solicitations: Solicitations::default(),
            sockets,
            evidence,
            strain: StrainMeter::default(),
            tracker,
            clock,
            restamper: Restamper::default(),
            handled_ns: now_ns,
            drops_counted_ns: now_ns,
            has_dropped: false,
            reported_ns: now_ns,
            addresses_changed_ns: None,
        })
    }

    /// `probed`, or why not.
    pub fn probes(&self) -> Name {
        self.evidence.sockets
    }

    /// Reports at once, then four times a second until `stop` is set, and once more after that. Ahead of the reports,
    /// `tally` is told by how much the number of spans that have begun has changed. A sink that is not ready gets fewer
    /// and larger reports, since packets would be dropped while this waited for it. After each report,
    /// `new_rules` may give options whose rules hold from then on, except for their switches.
    pub fn run(
        mut self,
        [stop, may_be_a_copy]: [&AtomicBool; 2],
        tally: impl Fn(i64),
        is_sink_ready: impl Fn() -> bool,
        mut new_rules: impl FnMut() -> Option<Options>,
        mut sink: impl FnMut(Report) -> Result<()>,
    ) -> Result<()> {
        let mut tallied = 0;
        let mut tell = |tracker: &Tracker<HostOwners>| {
            let begun = tracker.begun_spans() as i64;
            tally(begun - std::mem::replace(&mut tallied, begun));
        };
        let mut cut_ns = None;
        while !stop.load(Ordering::Relaxed) {
            if cut_ns.is_none_or(|cut_ns| self.handled_ns - cut_ns >= BATCH_NS && is_sink_ready())
                || self.tracker.cutter.is_full()
                || self.tracker.observer.as_ref().is_some_and(|observer| observer.wants_cut(self.handled_ns))
            {
                cut_ns = Some(self.handled_ns);
                let report = self.report(Tracker::cut)?;
                tell(&self.tracker);
                sink(report)?;
                if let Some(options) = new_rules() {
                    self.tracker.identity.set_rules(&options);
                    self.tracker.set_rules(&options);
                }
            }
            if may_be_a_copy.swap(false, Ordering::Relaxed) {
                self.tracker.draw_new_ids(self.clock.now_ns());
            }
            self.read_block()?;
            if let Sockets::Polled(polling) = &mut self.sockets {
                polling.hops.look(&self.tracker.identity, self.clock);
                if polling.neighbours.is_due(self.clock.now_ns()) {
                    polling.find_unsent_attempts(&mut self.tracker, &self.interfaces.indexes, self.clock);
                }
            }
            tell(&self.tracker);
        }
        let stopped_ns = self.clock.now_ns();
        while self.handled_ns < stopped_ns && !self.tracker.cutter.is_full() {
            self.read_block()?;
        }
        let report = self.report(Tracker::finish)?;
        tell(&self.tracker);
        sink(report)
    }

    /// An attempt that is refused leaves no socket to find, so the agent's own would be taken for a service's.
    /// `servers` may take its time.
    pub fn leave_out_own_calls(&self, servers: impl FnOnce() -> Vec<SocketAddr> + Send + 'static) -> Result<()> {
        Ok(self.tracker.identity.note_own_servers(servers)?)
    }

    fn follow_interfaces(&mut self) -> io::Result<()> {
        if !self.interfaces.take_notices() {
            return Ok(());
        }
        self.tracker.identity.see_new_addresses();
        self.addresses_changed_ns = Some(self.clock.now_ns());
        let remade = self.interfaces.look_up();
        self.tracker.identity.scope = self.interfaces.scope();
        if remade > 0 {
            // Its first packets may have passed already.
            self.tracker.cutter.count_loss("remade_interfaces", remade);
            let indexes = &self.interfaces.indexes;
            self.ring.socket.attach_filter(&filter::tcp(indexes))?;
            if let Sockets::Polled(polling) = &self.sockets {
                polling.watch(indexes)?;
            }
        }
        Ok(())
    }

    fn read_block(&mut self) -> Result<()> {
        let before_ns = self.clock.now_ns();
        if !self.ring.has_block() {
            self.restamper.caught_up(before_ns - RING_DELAY_NS);
            ring::wait(&self.ring.socket, 50);
        }
        let has_block = self.ring.has_block();
        // An address is announced before any packet bears it.
        self.follow_interfaces().context("cannot watch an interface that was made again")?;
        if let Sockets::Probed(probing) = &mut self.sockets {
            probing.read(&mut self.tracker, self.clock);
            // A loss must be known before the packets of its time are handled.
            self.has_dropped |= probing.count_lost(&mut self.tracker, self.clock.now_ns())?;
        }
        if has_block {
            let stepped = self.restamper.observe(self.clock.wall_lead_ns(), self.clock.now_ns());
            self.tracker.cutter.count("clock_steps", stepped.into());
            self.ring.read_block(|packet| {
                let time_ns = self.restamper.restamp(packet.time_ns);
                if self.addresses_changed_ns.take_if(|changed_ns| time_ns >= *changed_ns).is_some() {
                    self.tracker.identity.forget_departed_addresses();
                }
                let repeater = self.solicitations.repeater(packet.bytes, time_ns);
                if let Some(address) = repeater.filter(|address| self.tracker.identity.speaks_for(*address)) {
                    self.tracker.cutter.count("unanswered_neighbour_requests", 1);
                    let unseen =
                        self.tracker.identity.container_at(address).filter(|_| self.tracker.observer.is_none());
                    self.tracker.doubts.add(unseen, time_ns - solicitations::REPEAT_NS.end, time_ns + SECOND_NS);
                }
                if !solicitations::is_arp(packet.bytes) && self.interfaces.cover(&packet) {
                    if self.tracker.identity.see_interface(&packet)
                        && let Sockets::Probed(probing) = &mut self.sockets
                    {
                        probing.watch(&mut self.tracker, self.clock);
                    }
                    self.tracker.handle(&Packet { time_ns, ..packet });
                }
            });
        }
        // Cores stamp their packets a little before they queue them, so the newest time is not quite a bound.
        self.handled_ns = self.handled_ns.max(self.restamper.latest_ns() - WATERMARK_LAG_NS);
        self.tracker.follow_signals(self.handled_ns);
        self.count_drops()
    }

    /// A full ring drops its newest packets, which may be seconds ahead of those that have been handled.
    fn count_drops(&mut self) -> Result<()> {
        let from_ns = std::mem::replace(&mut self.drops_counted_ns, self.clock.now_ns());
        let dropped = self.ring.take_dropped().context("cannot read the count of dropped packets")?;
        if dropped > 0 {
            let until_ns = self.clock.now_ns();
            self.tracker.cutter.count("kernel_dropped_packets", dropped);
            self.tracker.cutter.declare(Loss::of_host(from_ns, until_ns));
            self.tracker.note_drop(from_ns..until_ns);
            self.has_dropped = true;
        }
        Ok(())
    }

    fn report(&mut self, cut: fn(&mut Tracker<HostOwners>, i64) -> Report) -> Result<Report> {
        self.count_drops()?;
        if let Some(domain) = self.tracker.identity.take_cluster_domain() {
            self.tracker.names().set_cluster_domain(&domain);
        }
        self.tracker.cutter.count("connections_with_guessed_owner", self.tracker.identity.take_guessed());
        self.tracker.cutter.count("programs_past_name_limit", self.tracker.identity.take_unnamed());
        match &mut self.sockets {
            Sockets::Probed(probing) => {
                self.has_dropped |= probing.count_lost(&mut self.tracker, self.clock.now_ns())?
            }
            Sockets::Polled(polling) => {
                polling.find_unsent_attempts(&mut self.tracker, &self.interfaces.indexes, self.clock)
            }
        }
        let mut streams = unix_streams::UnixStreams::default();
        self.tracker.review_drops(
            self.handled_ns,
            || self.clock.now_ns(),
            |connection| match &self.sockets {
                Sockets::Probed(probing) => probing.look_at(connection, &mut streams),
                Sockets::Polled(_) => None,
            },
        );
        let mut report = cut(&mut self.tracker, self.handled_ns);
        report.unnamed_routes = self.tracker.names().take_unnamed_routes();
        report.batch.addresses = self.tracker.identity.addresses();
        let (from_ns, until_ns) = (self.reported_ns, self.clock.now_ns());
        let mut parents = Default::default();
        match &mut self.sockets {
            Sockets::Probed(probing) => {
                probing.watch(&mut self.tracker, self.clock);
                parents = probing.follow_relays(&self.tracker);
                self.evidence.tls = probing.tls.states();
            }
            Sockets::Polled(polling) => {
                let mut losses = polling.hops.losses(&report.batch, &self.tracker.identity);
                let spans = report.batch.spans.iter().chain(&report.batch.open);
                losses.extend(resolvers::losses(spans, self.tracker.identity.unknown()));
                let coverage = report.batch.coverage.get_or_insert_default();
                coverage.losses.extend(losses);
                let from_ns = coverage.from_ns;
                let spots = polling.unix_peers.blind_spots(&report.batch, from_ns, &self.tracker.identity);
                report.batch.coverage.get_or_insert_default().blind_spots.extend(spots);
            }
        }
        self.evidence.add_to(&mut report.batch, &parents, |instance| self.tracker.identity.labels(instance));
        let (now_ns, uptime_ns) = (self.clock.now_ns(), processes::uptime_ns());
        self.evidence
            .ages
            .add_to(&mut report.batch.spans, [now_ns, uptime_ns], |it| self.tracker.identity.started_ns(it));
        self.strain.add_to(&mut report.batch.spans, now_ns, |it| self.tracker.identity.eldest(it));
        report.gap = std::mem::take(&mut self.has_dropped).then_some(CaptureGap { from_ns, until_ns });
        self.reported_ns = until_ns;
        Ok(report)
    }
}

fn remember<Key: Eq + std::hash::Hash, Value>(map: &mut foldhash::HashMap<Key, Value>, key: Key, value: Value) {
    if map.len() >= REMEMBERED_MAX {
        map.clear();
    }
    map.insert(key, value);
}

fn enter(namespace: &Path) -> Result<()> {
    let action = format!("entering the network namespace {}", namespace.display());
    let file = File::open(namespace).map_err(|cause| explain(cause, &action, "CAP_SYS_PTRACE"))?;
    setns(file, CloneFlags::CLONE_NEWNET).map_err(|cause| explain(cause.into(), &action, "CAP_SYS_ADMIN"))
}

fn refused(cause: io::Error) -> anyhow::Error {
    explain(cause, "capturing packets", "CAP_NET_RAW")
}

fn explain(cause: io::Error, action: &str, capability: &str) -> anyhow::Error {
    match cause.kind() {
        io::ErrorKind::PermissionDenied => {
            anyhow!("{action} needs the capability {capability}: grant it, or run as root")
        }
        _ => anyhow!("{action} failed: {cause}"),
    }
}

fn warn_of_hidden_processes() {
    for capability in lacks_for_names() {
        tracing::warn!("without the capability {capability}, other users' services may be named \"unknown\"");
    }
}

fn lacks_for_names() -> impl Iterator<Item = &'static str> {
    let needed = [("CAP_SYS_PTRACE", processes::CAP_SYS_PTRACE), ("CAP_DAC_READ_SEARCH", 2)];
    needed.into_iter().filter(|(_, bit)| !processes::has_capability(*bit)).map(|(capability, _)| capability)
}
