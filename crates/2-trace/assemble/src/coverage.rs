//! For which times each host's agent vouches: up to how far it has reported, but for the periods that it left uncovered.

mod holes;
mod survey;

use reqpath_records::{ClockAnchor, KnownHost, Lapse, Name, REQUEST_NS_MAX, SECOND_NS, Uncovered};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

pub(crate) use self::holes::{Hole, Hosts, Why};
use self::survey::Survey;
use crate::progress::Progress;
use crate::reasons::Gap;
use crate::roles::Roles;
use crate::{Clocks, WAIT_NS};

/// A host that is silent this long is taken to be dead, and an agent that has stopped not to be restarting.
const GIVEN_UP_AFTER_NS: i64 = 120 * SECOND_NS;
pub(crate) const FORGET_AFTER_NS: i64 = 3600 * SECOND_NS;
/// A late agent still ships every quarter of a second.
const QUIET_NS: i64 = SECOND_NS;
/// Hearing a host for this long shows what its processes do.
const WATCHED_NS_MIN: i64 = 10 * SECOND_NS;
/// For each host. Older ones are merged.
const UNCOVERED_MAX: usize = 64;

/// Batches of a host that exist and have not been joined, and that the horizon does not wait for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Backlog {
    pub held_by: Holder,
    /// A span that ended before this cluster time has no deadline while the host could still bring its other side.
    pub awaited_until_ns: i64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Holder {
    Agent,
    Cluster,
}

#[derive(Clone)]
pub(crate) struct Coverage {
    hosts: FxHashMap<Name, Host>,
    pub backlogs: FxHashMap<Name, Backlog>,
    pub survey: Survey,
    now_ns: i64,
    horizon_ns: i64,
    /// Time less any outage or leap of the clocks, neither of which makes a host silent.
    uptime_ns: i64,
    /// The horizon of the latest lore that it has taken.
    pub recalled_ns: i64,
}

/// Times are cluster time, unless said.
#[derive(Clone)]
struct Host {
    /// In the present view, in which some stubs may have had to be sent again.
    told: Option<Told>,
    was_ever_told: bool,
    /// Its latest report in any view, on its own clock.
    own_reported_ns: i64,
    /// The furthest that it has reported in any view, or else its first contact.
    reached_ns: i64,
    heard_ns: i64,
    /// The uptimes at its first and last signs of life.
    seen_ns: Option<(i64, i64)>,
    /// Oldest first.
    uncovered: Vec<Uncovered>,
    listing: Option<Listing>,
    /// This seat keeps its record for a next owner.
    is_own: bool,
}

#[derive(Clone, Copy)]
struct Told {
    /// Every span that began before it has surely sent a stub.
    reported_ns: i64,
    /// Those from before this have also been linked, or announced again by their linker.
    linked_ns: i64,
    stopped_ns: Option<i64>,
    is_declared: bool,
}

/// What the catalog has said of a host.
#[derive(Clone, Copy)]
struct Listing {
    since_ns: i64,
    /// When this process first learned of it, unless it began later: the time, and the uptime.
    contact_ns: i64,
    uptime_ns: i64,
    gone_ns: Option<i64>,
}

/// What outlasts a seat of a host's coverage. No batch would tell it again once the host's spans are sealed.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HostRecord {
    pub name: Name,
    pub own_reported_ns: i64,
    pub reached_ns: i64,
    pub heard_ns: i64,
    /// How long it had been heard, and silent since.
    pub watched_ns: i64,
    pub silent_ns: i64,
    pub uncovered: Vec<Uncovered>,
    pub services: Vec<Name>,
}

impl Host {
    const UNHEARD: Host = Host {
        told: None,
        was_ever_told: false,
        own_reported_ns: i64::MIN,
        reached_ns: i64::MIN,
        heard_ns: i64::MIN,
        seen_ns: None,
        uncovered: Vec::new(),
        listing: None,
        is_own: false,
    };

    fn see(&mut self, uptime_ns: i64) {
        self.seen_ns.get_or_insert((uptime_ns, uptime_ns)).1 = uptime_ns;
    }

    fn is_watched(&self) -> bool {
        self.seen_ns.is_some_and(|(first_ns, last_ns)| last_ns - first_ns > WATCHED_NS_MIN)
    }

    /// A period may be told many times.
    fn note(&mut self, period: Uncovered) {
        let sort = |it: &Uncovered| (it.lapse, it.is_declared, it.instance);
        let goes_on = |known: &&mut Uncovered| {
            let has_jumped = known.anchor.zip(period.anchor).is_some_and(|(old, new)| new.has_jumped_from(old));
            sort(known) == sort(&period) && !has_jumped && (known.from_ns..=known.until_ns).contains(&period.from_ns)
        };
        match self.uncovered.iter_mut().rfind(goes_on) {
            Some(known) => known.until_ns = known.until_ns.max(period.until_ns),
            None => self.uncovered.push(period),
        }
        if self.uncovered.len() > UNCOVERED_MAX {
            let (oldest, next) = (self.uncovered.remove(0), &mut self.uncovered[0]);
            let both = Uncovered::within(next.from_ns.min(oldest.from_ns), next.until_ns.max(oldest.until_ns));
            let instance = next.instance.filter(|_| next.instance == oldest.instance);
            *next = Uncovered { anchor: next.anchor, lapse: next.lapse.max(oldest.lapse), instance, ..both };
        }
    }
}

impl Coverage {
    pub fn new() -> Self {
        let (hosts, backlogs, never) = (FxHashMap::default(), FxHashMap::default(), i64::MIN);
        let survey = Survey::new();
        Coverage { hosts, backlogs, survey, now_ns: never, horizon_ns: never, uptime_ns: 0, recalled_ns: never }
    }

    fn host_mut(&mut self, name: Name) -> &mut Host {
        self.hosts.entry(name).or_insert(Host::UNHEARD)
    }

    pub fn know(&mut self, &KnownHost { name, since_ns, gone_ns, .. }: &KnownHost) {
        // The catalog goes by its agent's start, which may be long before any node answered.
        let (contact_ns, uptime_ns) = (since_ns.max(self.now_ns), self.uptime_ns);
        let host = self.host_mut(name);
        host.reached_ns = host.reached_ns.max(since_ns);
        if host.listing.is_some() {
            // Only a running agent changes what the catalog says.
            host.see(uptime_ns);
        }
        host.listing.get_or_insert(Listing { since_ns, contact_ns, uptime_ns, gone_ns }).gone_ns = gone_ns;
        if host.heard_ns == i64::MIN {
            self.survey.outdate();
        }
    }

    /// Progress says that stubs have been sent, and in a new view some must be sent again.
    pub fn forget_progress(&mut self) {
        self.hosts.values_mut().for_each(|host| host.told = None);
        self.survey.outdate();
    }

    pub fn note_uncovered(&mut self, name: Name, periods: &[Uncovered]) {
        periods.iter().for_each(|&period| self.host_mut(name).note(period));
    }

    /// The first that a view hears of a host gains the earlier uncovered periods, for seats that are new.
    pub fn hear(&mut self, progress: &mut Progress, is_own: bool, clocks: &Clocks) {
        let Progress { host: name, reported_ns: own_ns, unlinked_s, anchor, last, is_declared, .. } = *progress;
        let (now_ns, uptime_ns) = (self.now_ns, self.uptime_ns);
        let host = self.host_mut(name);
        progress.uncovered.iter().for_each(|&period| host.note(period));
        if host.told.is_none() {
            progress.uncovered.clone_from(&host.uncovered);
        }
        // Each view is told again how far a dead agent came, which is no sign of life.
        if host.told.is_some() || own_ns != host.own_reported_ns {
            host.heard_ns = now_ns;
            host.see(uptime_ns);
        }
        let by_anchor_ns = own_ns.saturating_sub(anchor.map_or(0, |anchor| anchor.offset_ns));
        let surely_ns = clocks.correct_at_earliest(name, own_ns, now_ns).saturating_sub(clocks.uncertainty_ns(name));
        let reported_ns = if last { i64::MAX } else { surely_ns };
        let unlinked_ns = i64::from(unlinked_s) * SECOND_NS;
        let linked_ns = if unlinked_s == 0 { reported_ns } else { surely_ns.saturating_sub(unlinked_ns) };
        host.told = Some(Told { reported_ns, linked_ns, stopped_ns: last.then_some(by_anchor_ns), is_declared });
        (host.own_reported_ns, host.is_own, host.was_ever_told) = (own_ns, is_own, true);
        host.reached_ns = host.reached_ns.max(by_anchor_ns.min(now_ns));
    }

    fn record(&self, name: Name, host: &Host, roles: &Roles) -> Option<HostRecord> {
        let (&Host { own_reported_ns, reached_ns, heard_ns, .. }, (first_ns, last_ns)) = (host, host.seen_ns?);
        let (watched_ns, silent_ns) = (last_ns - first_ns, self.uptime_ns - last_ns);
        let (uncovered, services) = (host.uncovered.clone(), roles.services(name).to_vec());
        Some(HostRecord { name, own_reported_ns, reached_ns, heard_ns, watched_ns, silent_ns, uncovered, services })
    }

    /// Of this seat's hosts and of all silent ones, each with whether it is silent.
    pub fn records(&self, roles: &Roles) -> impl Iterator<Item = (HostRecord, bool)> {
        let kept = self.hosts.iter().filter(|(_, host)| host.is_own || self.is_quiet(host));
        kept.filter_map(|(&name, host)| Some((self.record(name, host, roles)?, self.is_quiet(host))))
    }

    /// Of this seat's hosts that the other seats would otherwise know less of.
    pub fn records_to_tell(&self, roles: &Roles) -> Vec<HostRecord> {
        let untold = self.hosts.iter().filter(|(_, it)| it.is_own && (it.told.is_none() || self.is_quiet(it)));
        untold.filter_map(|(&name, host)| self.record(name, host, roles)).collect()
    }

    pub fn recall(&mut self, record: HostRecord, is_own: bool, roles: &mut Roles) {
        let last_ns = self.uptime_ns - record.silent_ns;
        let host = self.host_mut(record.name);
        record.uncovered.iter().for_each(|&period| host.note(period));
        record.services.iter().for_each(|&service| roles.note_service(record.name, service));
        // A new process takes the last report of a dead agent for a sign of life.
        let was_told_again = record.own_reported_ns == host.own_reported_ns && record.heard_ns < host.heard_ns;
        if was_told_again || host.told.is_none() && record.heard_ns >= host.heard_ns {
            (host.own_reported_ns, host.heard_ns) = (record.own_reported_ns, record.heard_ns);
            host.reached_ns = host.reached_ns.max(record.reached_ns);
            host.is_own |= is_own;
            host.see(last_ns);
        }
        host.seen_ns.iter_mut().for_each(|seen| seen.0 = seen.0.min(last_ns - record.watched_ns));
    }

    /// Returns the hosts that it has forgotten.
    pub fn tidy(&mut self, clocks: &Clocks) -> Vec<Name> {
        for (&name, host) in &mut self.hosts {
            let stale_ns = host.reached_ns.saturating_sub(REQUEST_NS_MAX);
            host.uncovered.retain(|period| hole_of(name, period, clocks).until_ns > stale_ns);
        }
        let stale_ns = self.uptime_ns - FORGET_AFTER_NS;
        let is_stale = |host: &Host| match (host.seen_ns, host.listing) {
            (Some((_, seen_ns)), _) => seen_ns < stale_ns,
            (None, listing) => listing.is_some_and(|it| it.uptime_ns < stale_ns && it.since_ns < self.now_ns),
        };
        self.hosts.extract_if(|_, host| is_stale(host)).map(|(name, _)| name).collect()
    }

    pub fn has_heard(&self, name: Name) -> bool {
        self.hosts.get(&name).is_some_and(|host| host.was_ever_told)
    }

    fn told(&self, name: Name) -> Option<Told> {
        self.hosts.get(&name)?.told
    }

    pub fn first_contact_ns(&self, name: Name) -> Option<i64> {
        Some(self.hosts.get(&name)?.listing?.contact_ns)
    }

    /// The cluster time before which every span that began on the host has surely sent a stub.
    pub fn reported_ns(&self, name: Name) -> i64 {
        self.told(name).map_or(i64::MIN, |told| told.reported_ns)
    }

    /// The same on the host's own clock.
    pub fn own_reported_ns(&self, name: Name) -> i64 {
        self.hosts.get(&name).filter(|host| host.told.is_some()).map_or(i64::MIN, |host| host.own_reported_ns)
    }

    pub fn linked_ns(&self, name: Name) -> i64 {
        self.told(name).map_or(i64::MIN, |told| told.linked_ns)
    }

    /// Whether its agent declares what it covers, and had begun by then.
    pub fn declares(&self, name: Name, time_ns: i64) -> bool {
        let host = self.hosts.get(&name).filter(|host| host.listing.is_some_and(|it| it.since_ns < time_ns));
        host.and_then(|host| host.told).is_some_and(|told| told.is_declared)
    }

    pub fn uncovered(&self, name: Name) -> &[Uncovered] {
        self.hosts.get(&name).map_or(&[], |host| &host.uncovered)
    }

    /// What the host has left uncovered, its agent's stop included.
    pub fn holes_of(&self, name: Name, clocks: &Clocks) -> impl Iterator<Item = Hole> {
        self.hosts.get(&name).into_iter().flat_map(move |host| self.holes(name, host, i64::MIN, clocks))
    }

    fn holes(&self, name: Name, host: &Host, stale_ns: i64, clocks: &Clocks) -> impl Iterator<Item = Hole> {
        let restart = self.stop_ns(host).map(|from_ns| Hole {
            host: name,
            why: Why::Stopped,
            from_ns,
            until_ns: from_ns.saturating_add(GIVEN_UP_AFTER_NS),
        });
        let is_recent =
            move |it: &&Uncovered| it.anchor.is_none_or(|at| it.until_ns.saturating_sub(at.offset_ns) >= stale_ns);
        host.uncovered.iter().filter(is_recent).map(move |period| hole_of(name, period, clocks)).chain(restart)
    }

    /// When its agent stopped or it was retired.
    pub fn stopped_ns(&self, name: Name) -> Option<i64> {
        self.stop_ns(self.hosts.get(&name)?)
    }

    /// By the catalog only once the horizon has passed all that the host shipped.
    fn stop_ns(&self, host: &Host) -> Option<i64> {
        let listed_ns = || host.listing?.gone_ns.filter(|&ns| ns < self.horizon_ns.saturating_sub(WAIT_NS));
        host.told.map_or_else(listed_ns, |told| told.stopped_ns)
    }

    /// Whether the host shipped past this time, and left or died before this view could hear that.
    pub fn has_gone_after(&self, name: Name, time_ns: i64) -> bool {
        let host = self.hosts.get(&name).filter(|host| host.told.is_none() && !self.backlogs.contains_key(&name));
        host.and_then(|host| self.stop_ns(host).or(self.is_quiet(host).then_some(host.reached_ns))) > Some(time_ns)
    }

    /// Whether the host may yet report a span that began by then.
    pub fn may_yet_report(&self, name: Name, time_ns: i64) -> bool {
        let is_remembered = |host: &Host| host.reached_ns > time_ns.saturating_sub(FORGET_AFTER_NS);
        let is_running = self.hosts.get(&name).is_some_and(|host| is_remembered(host) && self.stop_ns(host).is_none());
        is_running && self.reported_ns(name) < time_ns && !self.has_gone_after(name, time_ns)
    }

    pub fn is_awaited(&self, name: Name, ended_ns: i64) -> bool {
        self.backlogs.get(&name).is_some_and(|backlog| ended_ns < backlog.awaited_until_ns)
    }

    /// Whether it is pointless to wait for the host's open spans.
    pub fn has_stalled(&self, name: Name) -> bool {
        self.told(name).is_some_and(|told| told.stopped_ns.is_some()) || self.is_silent_for(name, WAIT_NS)
    }

    pub fn is_silent_for(&self, name: Name, duration_ns: i64) -> bool {
        self.hosts.get(&name).is_none_or(|host| host.heard_ns.saturating_add(duration_ns) < self.horizon_ns)
    }

    /// It has been heard, but not just now.
    fn is_quiet(&self, host: &Host) -> bool {
        (i64::MIN + 1..self.horizon_ns.saturating_sub(QUIET_NS)).contains(&host.heard_ns)
    }

    fn is_heard_lately(&self, host: &Host) -> bool {
        self.stop_ns(host).is_none() && host.heard_ns > self.horizon_ns.saturating_sub(WAIT_NS / 2)
    }

    /// Why a host has not reported something.
    pub fn blame(&self, name: Name) -> Gap {
        match self.backlogs.get(&name).map(|backlog| backlog.held_by) {
            Some(Holder::Cluster) => Gap::OutOfReach(name),
            Some(Holder::Agent) => Gap::AgentLate(name),
            None if self.hosts.get(&name).is_some_and(|host| self.is_heard_lately(host)) => Gap::AgentLate(name),
            None => Gap::AgentSilent(name),
        }
    }
}

fn hole_of(host: Name, period: &Uncovered, clocks: &Clocks) -> Hole {
    let present =
        ClockAnchor { offset_ns: clocks.offset_ns(host, period.until_ns), uncertainty_ns: clocks.uncertainty_ns(host) };
    let anchor = period.anchor.filter(|&then| present.has_jumped_from(then)).unwrap_or(present);
    Hole {
        host,
        why: match period.lapse {
            Lapse::Paused => Why::Paused,
            Lapse::Missing => Why::Missing,
            Lapse::Dropped => Why::Lost,
        },
        from_ns: period.from_ns.saturating_sub(anchor.offset_ns).saturating_sub(anchor.uncertainty_ns),
        until_ns: period.until_ns.saturating_sub(anchor.offset_ns).saturating_add(anchor.uncertainty_ns),
    }
}
