//! What a seat knows of all hosts. Shards only read it, and hand in lessons between passes.

use reqpath_records::{Endpoint, KnownHost, MILLISECOND_NS, Name, SECOND_NS, Span};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::addresses::Addresses;
use crate::lost_calls::{LostCall, LostCalls};
use crate::progress::{Blind, Progress};
use crate::reasons::Gap;
use crate::renumbering::{End, Renumbering};
use crate::roles::Roles;
use crate::routes::{RouteKey, RouteLesson, Routes};
use crate::services::Services;
use crate::unreported::Unreported;
use crate::{BACKLOG_REACH_NS, ClockSample, Clocks, WAIT_NS};

/// Added to the clocks' uncertainty wherever a time decides that something will not come. It covers a clock step
/// that has not been noticed yet.
pub(crate) const MARGIN_NS: i64 = 250 * MILLISECOND_NS;
/// From a callee's report until every seat has heard that it has no caller.
pub(crate) const NOTICE_NS: i64 = 1250 * MILLISECOND_NS;
const FORGET_AFTER_NS: i64 = 3600 * SECOND_NS;
/// A host that is silent this long is not waited for to tell what is behind an address.
const GIVEN_UP_AFTER_NS: i64 = 120 * SECOND_NS;
/// A late agent still ships every quarter of a second.
const QUIET_NS: i64 = SECOND_NS;
/// While agents keep making their first contact, more are taken to be about to.
const NEWCOMERS_NS: i64 = 2 * SECOND_NS;
/// Hearing a host for this long shows what its processes do.
const WATCHED_NS_MIN: i64 = 10 * SECOND_NS;
/// For each host. Older ones are merged.
const BLIND_PERIODS_MAX: usize = 8;
const LAGGARD_EVERY_NS: i64 = 100 * MILLISECOND_NS;
const STEP_NS_MAX: i64 = 2 * SECOND_NS;
const TIDY_EVERY_NS: i64 = 30 * SECOND_NS;
/// From each shard in each step. Only the first step after a start or a backlog has more.
const ROUTE_LESSONS_MAX: usize = 4096;

pub(crate) struct Fleet {
    pub now_ns: i64,
    /// The least of all seats' horizons. It stands still until each has been heard in a new view.
    pub horizon_ns: i64,
    /// See [`Assembler::await_backlogs`](crate::Assembler::await_backlogs).
    pub fronts_ns: Vec<i64>,
    /// The hosts whose stored spans cannot be read, in order.
    pub out_of_reach: Vec<Name>,
    /// Its first step in its present seat.
    pub seated_ns: i64,
    /// The latest view in which all seats have been heard, with the time and the horizon when they first had.
    view: Option<(u64, [i64; 2])>,
    /// Every seat has been heard in the present view, so all stubs that are sent again have come.
    pub is_settled: bool,
    /// It was so in the step before too, so those stubs have also been taken.
    pub was_settled: bool,
    /// And none is still linking again what it took over, so a host that is not heard is really quiet.
    pub is_caught_up: bool,
    /// How far all hosts had reported in this view when last found, but for those that are out of reach.
    pub all_reported_ns: i64,
    /// The same for each host whose first contact was in the last two minutes, after the time of that.
    recruits: Vec<(i64, i64)>,
    /// All that are seconds behind, the furthest first.
    pub stragglers: Vec<Straggler>,
    /// The times in which hosts may have missed spans, in cluster time.
    pub blind: Vec<(Name, Blind)>,
    /// When those were found. Uptime is the same less any leap of the clocks, which makes no host silent.
    laggard_found_ns: i64,
    laggard_horizon_ns: i64,
    uptime_ns: i64,
    pub clocks: Clocks,
    pub routes: Routes,
    pub services: Services,
    pub roles: Roles,
    pub unreported: Unreported,
    pub lost_calls: LostCalls,
    pub renumbering: Renumbering,
    addresses: Addresses,
    hosts: FxHashMap<Name, Host>,
    /// Known since the last look for laggards, each with its first contact.
    newcomers: Vec<(Name, i64)>,
    /// The latest first contact that has passed.
    grown_ns: i64,
    /// The latest that it was told.
    roll: Roll,
    tidy_ns: i64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Straggler {
    pub reached_ns: i64,
    pub host: Name,
    pub is_silent: bool,
}

struct Host {
    /// On the host's clock: in this view, and in any.
    linked_ns: i64,
    earlier_linked_ns: i64,
    /// See [`Fleet::reported_until_ns`].
    reported_ns: i64,
    heard_ns: i64,
    /// The furthest that it has reported in any view, or else its first contact. In cluster time.
    reached_ns: i64,
    /// The uptime at its last sign of life.
    seen_ns: i64,
    first_heard_ns: Option<i64>,
    /// Oldest first.
    blind: Vec<Blind>,
    stopped: bool,
    /// By the catalog, in cluster time.
    gone_ns: Option<i64>,
    /// Its first contact, once the catalog has told of it.
    contact_ns: Option<i64>,
}

impl Host {
    const UNHEARD: Host = Host {
        linked_ns: i64::MIN,
        earlier_linked_ns: i64::MIN,
        reported_ns: i64::MIN,
        heard_ns: i64::MIN,
        reached_ns: i64::MIN,
        seen_ns: i64::MIN,
        first_heard_ns: None,
        blind: Vec::new(),
        stopped: false,
        gone_ns: None,
        contact_ns: None,
    };

    /// When it left, if it will not be heard in this view: the horizon has passed all that it shipped.
    fn left_ns(&self, horizon_ns: i64) -> Option<i64> {
        self.gone_ns.filter(|&gone_ns| self.linked_ns == i64::MIN && gone_ns < horizon_ns.saturating_sub(WAIT_NS))
    }

    fn blind_periods(&self) -> impl Iterator<Item = Blind> {
        self.blind.iter().copied().chain(self.stopped.then_some(after_stop(self.linked_ns)))
    }

    fn note_blind(&mut self, period: Blind) {
        let goes_on = |known: &&mut Blind| {
            known.is_pause == period.is_pause && (known.from_ns..=known.until_ns).contains(&period.from_ns)
        };
        match self.blind.iter_mut().rfind(goes_on) {
            Some(known) => known.until_ns = known.until_ns.max(period.until_ns),
            None => self.blind.push(period),
        }
        if self.blind.len() > BLIND_PERIODS_MAX {
            let oldest_ns = self.blind.remove(0).from_ns;
            self.blind[0].from_ns = self.blind[0].from_ns.min(oldest_ns);
        }
    }
}

/// An agent that has stopped is most likely being restarted.
fn after_stop(from_ns: i64) -> Blind {
    Blind { from_ns, until_ns: from_ns.saturating_add(GIVEN_UP_AFTER_NS), is_pause: true }
}

/// What a new seat would not hear from anyone.
#[derive(Serialize, Deserialize)]
pub(crate) struct Lore {
    routes: Routes,
    /// Each with how far it had come.
    silent_hosts: Vec<(Name, i64)>,
}

/// The hosts that a seat still waited for. A new process cannot tell by itself which have been dead for long.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Roll {
    horizon_ns: Option<i64>,
    hosts: FxHashSet<Name>,
}

#[derive(Default)]
pub(crate) struct Lessons {
    pub clocks: Vec<ClockSample>,
    pub routes: Vec<RouteLesson>,
    /// The services on the two sides of joined calls.
    pub services: Vec<[Name; 2]>,
    /// Requests that a monitored host sent and did not record.
    pub missing_calls: Vec<(Name, LostCall)>,
    pub unjoined_ends: Vec<End>,
}

impl Fleet {
    pub fn new() -> Self {
        let (clocks, routes, services, unreported, addresses, hosts) = Default::default();
        let never = i64::MIN;
        Fleet {
            now_ns: never,
            horizon_ns: never,
            fronts_ns: Vec::new(),
            out_of_reach: Vec::new(),
            is_settled: false,
            was_settled: false,
            is_caught_up: false,
            all_reported_ns: never,
            recruits: Vec::new(),
            blind: Vec::new(),
            stragglers: Vec::new(),
            laggard_found_ns: never,
            laggard_horizon_ns: never,
            uptime_ns: 0,
            clocks,
            routes,
            services,
            unreported,
            lost_calls: LostCalls::default(),
            seated_ns: never,
            view: None,
            renumbering: Renumbering::default(),
            addresses,
            hosts,
            newcomers: Vec::new(),
            grown_ns: never,
            roll: Roll::default(),
            roles: Roles::default(),
            tidy_ns: never,
        }
    }

    pub fn has_heard(&self, host: Name) -> bool {
        self.hosts.get(&host).is_some_and(|host| host.first_heard_ns.is_some())
    }

    /// Progress says that stubs have been sent, and in a new view some must be sent again.
    pub fn forget_progress(&mut self) {
        self.is_settled = false;
        (self.all_reported_ns, self.laggard_horizon_ns) = (i64::MIN, i64::MIN);
        for host in self.hosts.values_mut() {
            (host.linked_ns, host.reported_ns, host.stopped) = (i64::MIN, i64::MIN, false);
        }
    }

    pub fn know(&mut self, KnownHost { name, since_ns, gone_ns, addresses }: KnownHost) {
        self.addresses.know(name, since_ns, &addresses);
        let host = self.hosts.entry(name).or_insert(Host::UNHEARD);
        (host.reached_ns, host.gone_ns) = (host.reached_ns.max(since_ns), gone_ns);
        // Only a running agent changes what the catalog says.
        self.roll.hosts.extend(host.contact_ns.map(|_| name));
        // The catalog goes by its agent's start, which may be long before any node answered.
        let contact_ns = *host.contact_ns.get_or_insert(since_ns.max(self.now_ns));
        if host.heard_ns == i64::MIN {
            // The last look for laggards did not count it.
            (self.all_reported_ns, self.laggard_horizon_ns) = (i64::MIN, i64::MIN);
        }
        self.newcomers.push((name, contact_ns));
    }

    /// Whether the host's own records show that it has no process for the span's other side.
    pub fn rules_out(&self, name: Name, span: &Span) -> bool {
        let is_watched =
            |host: &Host| host.first_heard_ns.is_some_and(|first_ns| host.seen_ns - first_ns > WATCHED_NS_MIN);
        self.hosts.get(&name).is_some_and(is_watched) && self.roles.rule_out(name, span)
    }

    pub fn lore(&self) -> Lore {
        let is_behind = |host: &Host| host.heard_ns > i64::MIN && self.is_straggler(host);
        let silent = self.hosts.iter().filter(|(_, host)| self.is_quiet(host) || is_behind(host));
        Lore { routes: self.routes.lore(), silent_hosts: silent.map(|(&name, host)| (name, host.reached_ns)).collect() }
    }

    pub fn take_lore(&mut self, Lore { routes, silent_hosts }: Lore) {
        self.routes.take_lore(routes);
        for (name, reached_ns) in silent_hosts {
            let host = self.hosts.entry(name).or_insert(Host::UNHEARD);
            (host.reached_ns, host.heard_ns) = (host.reached_ns.max(reached_ns), host.heard_ns.max(reached_ns));
        }
    }

    pub fn roll(&self) -> Roll {
        let hosts = self.hosts.iter().filter(|&(&name, host)| !self.is_given_up(name, host)).map(|(&name, _)| name);
        Roll { horizon_ns: Some(self.horizon_ns), hosts: hosts.collect() }
    }

    pub fn take_roll(&mut self, roll: Roll) {
        if roll.horizon_ns > self.roll.horizon_ns {
            self.roll = roll;
        }
    }

    fn is_given_up(&self, name: Name, host: &Host) -> bool {
        let was_given_up =
            self.roll.horizon_ns.is_some_and(|ns| host.reached_ns < ns.saturating_sub(GIVEN_UP_AFTER_NS))
                && (host.heard_ns == i64::MIN || self.is_quiet(host))
                && !self.roll.hosts.contains(&name);
        was_given_up || host.seen_ns <= self.uptime_ns - GIVEN_UP_AFTER_NS
    }

    fn is_straggler(&self, host: &Host) -> bool {
        host.reached_ns < self.horizon_ns.saturating_sub(WAIT_NS / 2)
    }

    /// It has been heard, but not just now.
    fn is_quiet(&self, host: &Host) -> bool {
        (i64::MIN + 1..self.horizon_ns.saturating_sub(QUIET_NS)).contains(&host.heard_ns)
    }

    /// The first that a view hears of a host gains the earlier blind periods, for seats that are new.
    pub fn hear(&mut self, progress: &mut Progress) {
        let Progress { host: name, linked_ns, anchor, last, .. } = *progress;
        if let Some(anchor) = anchor {
            self.clocks.anchor(name, anchor, self.now_ns);
        }
        let host = self.hosts.entry(name).or_insert(Host::UNHEARD);
        host.blind.retain(|period| period.until_ns > linked_ns.saturating_sub(GIVEN_UP_AFTER_NS));
        progress.blind.iter().for_each(|&period| host.note_blind(period));
        if host.linked_ns == i64::MIN {
            progress.blind.clone_from(&host.blind);
        }
        // Each view is told again how far a dead agent came, which is no sign of life.
        if host.linked_ns > i64::MIN || linked_ns != host.earlier_linked_ns {
            (host.heard_ns, host.seen_ns) = (self.now_ns, self.uptime_ns);
            host.first_heard_ns.get_or_insert(self.uptime_ns);
        }
        (host.linked_ns, host.earlier_linked_ns, host.stopped) = (linked_ns, linked_ns, last);
        let surely_ns = self
            .clocks
            .correct_at_earliest(name, linked_ns, self.now_ns)
            .saturating_sub(self.clocks.uncertainty_ns(name));
        host.reported_ns = if last { i64::MAX } else { surely_ns };
        let linked_ns = linked_ns.saturating_sub(anchor.map_or(0, |anchor| anchor.offset_ns));
        host.reached_ns = host.reached_ns.max(if last { self.now_ns } else { linked_ns.min(self.now_ns) });
    }

    pub fn find_laggards(&mut self) {
        let passed_ns = self.now_ns.saturating_sub(self.laggard_found_ns);
        if passed_ns < LAGGARD_EVERY_NS && self.horizon_ns.saturating_sub(self.laggard_horizon_ns) < MARGIN_NS {
            return;
        }
        self.laggard_horizon_ns = self.horizon_ns;
        (self.laggard_found_ns, self.uptime_ns) = (self.now_ns, self.uptime_ns + passed_ns.min(STEP_NS_MAX));
        for (name, since_ns) in self.newcomers.drain(..) {
            // The hosts of a file are known before they begin.
            let seen_ns = self.uptime_ns.saturating_add(since_ns.saturating_sub(self.now_ns).max(0));
            self.hosts.entry(name).and_modify(|host| host.seen_ns = host.seen_ns.max(seen_ns));
            self.grown_ns = if since_ns <= self.now_ns { self.grown_ns.max(since_ns) } else { self.grown_ns };
        }
        let expected = self.hosts.iter().filter(|&(&name, it)| !it.stopped && !self.is_given_up(name, it));
        let expected = expected.filter(|(_, it)| it.left_ns(self.horizon_ns).is_none());
        let (mut stragglers, mut recruits) = (Vec::new(), Vec::new());
        let is_growing = self.horizon_ns < self.grown_ns.saturating_add(NEWCOMERS_NS);
        let mut all_reported_ns = if is_growing || !self.is_caught_up { i64::MIN } else { i64::MAX };
        for (&name, host) in expected {
            // No span's deadline would let it report that far, or it has fallen silent.
            let is_out_of_reach = host.reached_ns < self.horizon_ns.saturating_sub(WAIT_NS)
                || host.heard_ns > i64::MIN && !self.is_heard_lately(host);
            if self.is_straggler(host) {
                stragglers.push(Straggler { reached_ns: host.reached_ns, host: name, is_silent: self.is_quiet(host) });
            }
            if !is_out_of_reach {
                // One that is not quiet is about to be heard in this view, unless it is in a file and has not begun.
                let is_awaited = !self.is_quiet(host) && (host.heard_ns > i64::MIN || host.reached_ns < self.now_ns);
                let is_told = host.linked_ns > i64::MIN || is_awaited;
                let reported_ns = if is_told { host.reported_ns } else { host.reached_ns };
                all_reported_ns = all_reported_ns.min(reported_ns);
                let since_ns = host.contact_ns.filter(|&ns| ns > self.horizon_ns.saturating_sub(GIVEN_UP_AFTER_NS));
                recruits.extend(since_ns.map(|since_ns| (since_ns, reported_ns)));
            }
        }
        stragglers.sort_unstable();
        (self.stragglers, self.recruits, self.all_reported_ns) = (stragglers, recruits, all_reported_ns);
        let blind = self.hosts.iter().flat_map(|(&name, host)| host.blind_periods().map(move |it| (name, it)));
        let corrected = |(name, period): (Name, Blind)| {
            let [from_ns, until_ns] = [period.from_ns, period.until_ns].map(|ns| self.clocks.correct(name, ns));
            (name, Blind { from_ns, until_ns, ..period })
        };
        let furthest_ns = self.stragglers.first().map_or(i64::MAX, |it| it.reached_ns);
        let oldest_ns = all_reported_ns.min(furthest_ns).saturating_sub(2 * WAIT_NS);
        let left = self.hosts.iter().filter_map(|(&name, it)| Some((name, after_stop(it.left_ns(self.horizon_ns)?))));
        self.blind = blind.map(corrected).chain(left).filter(|(_, period)| period.until_ns > oldest_ns).collect();
    }

    /// How far the hosts have reported that are new since this time.
    pub fn recruits_reported_ns(&self, after_ns: Option<i64>) -> Option<i64> {
        let newer = self.recruits.iter().filter(|&&(since_ns, _)| Some(since_ns) > after_ns);
        newer.map(|&(_, reported_ns)| reported_ns).min()
    }

    pub fn learn(&mut self, lessons: &mut Lessons) {
        lessons.clocks.drain(..).for_each(|sample| self.clocks.observe(sample));
        let stride = lessons.routes.len() / ROUTE_LESSONS_MAX + 1;
        lessons.routes.drain(..).step_by(stride).for_each(|lesson| self.routes.learn(lesson, self.horizon_ns));
        lessons.services.drain(..).step_by(stride).for_each(|sides| self.services.learn(sides, self.now_ns));
        lessons.unjoined_ends.drain(..).for_each(|end| self.renumbering.note_lone(end));
        for (name, call) in lessons.missing_calls.drain(..) {
            self.lost_calls.find(call);
            let time_ns = call.from_ns.midpoint(call.until_ns);
            // A loss that the agent owns up to is marked more exactly where its requests are held.
            let is_recent = |it: &Blind| self.clocks.correct(name, it.until_ns) >= time_ns.saturating_sub(WAIT_NS);
            if self.hosts.get(&name).is_some_and(|host| !host.blind.iter().any(is_recent)) {
                self.unreported.find_missing_call(name, time_ns);
            }
        }
    }

    pub fn tidy(&mut self) {
        if self.horizon_ns < self.tidy_ns {
            return;
        }
        if self.horizon_ns.saturating_sub(self.tidy_ns) > GIVEN_UP_AFTER_NS {
            self.routes.renew(self.horizon_ns);
        }
        self.tidy_ns = self.horizon_ns.saturating_add(TIDY_EVERY_NS);
        let stale_ns = self.horizon_ns.saturating_sub(FORGET_AFTER_NS);
        // A newcomer has no sign of life until the next look for laggards.
        self.hosts
            .extract_if(|_, host| (i64::MIN + 1..self.uptime_ns - FORGET_AFTER_NS).contains(&host.seen_ns))
            .for_each(|(name, _)| {
                self.clocks.forget(name);
                self.roles.forget(name);
            });
        self.addresses.tidy();
        self.services.forget_before(stale_ns);
        let silent_ns = self.horizon_ns.saturating_sub(WAIT_NS);
        let is_silent = |name| self.hosts.get(&name).is_some_and(|host| !host.stopped && host.heard_ns < silent_ns);
        self.routes.tidy(self.horizon_ns, is_silent);
        self.unreported.tidy(self.horizon_ns);
        self.lost_calls.tidy(self.horizon_ns);
    }

    /// The time and the horizon when the present view began. That horizon may have fallen back from an earlier seat's.
    pub fn view_began_ns(&self) -> [i64; 2] {
        self.view.map_or([self.now_ns, self.horizon_ns], |(_, began_ns)| began_ns)
    }

    pub fn note_view(&mut self, view: u64) {
        if self.horizon_ns > i64::MIN && self.view.is_none_or(|(known, _)| known != view) {
            self.view = Some((view, [self.now_ns, self.horizon_ns]));
        }
    }

    /// Whether a backlog that is being linked may still hold the other side of a span that ended then.
    pub fn awaits_backlog(&self, ended_ns: i64) -> bool {
        self.fronts_ns.iter().any(|&front_ns| (-WAIT_NS..BACKLOG_REACH_NS).contains(&ended_ns.saturating_sub(front_ns)))
    }

    pub fn may_be_monitored(&self, endpoint: Endpoint) -> bool {
        self.addresses.may_be_known(endpoint) || self.routes.is_front(endpoint)
    }

    /// Whether a call like this one, had it been lost, would leave a callee that names its address. `None` if that is not known yet.
    pub fn would_show(&self, call: &Span) -> Option<bool> {
        match self.routes.get(&RouteKey::of(call)) {
            Some(route) => Some(route.has_joined() && !route.often_misses() && !route.hides_callers),
            None => self.addresses.may_be_known(call.peer).then_some(true),
        }
    }

    /// The monitored host that had the address of a span's peer while the span was open.
    pub fn peer_owner(&self, span: &Span) -> Option<Name> {
        let host = span.instance.host();
        let offset_ns = self.clocks.offset_ns(host, span.start_ns);
        let from_ns = span.start_ns.saturating_sub(offset_ns).saturating_sub(MARGIN_NS);
        let until_ns = span.last_ns().saturating_sub(offset_ns).saturating_add(MARGIN_NS);
        let owner = self.addresses.owner(span.peer, from_ns, until_ns, |host| !self.has_stalled(host));
        owner.or_else(|| (span.peer.octets == span.local.octets).then_some(host))
    }

    pub fn is_peer_contested(&self, span: &Span) -> bool {
        let host = span.instance.host();
        self.addresses.is_contested(span.peer, self.clocks.correct(host, span.start_ns), host)
    }

    /// A host that claims the address of the span's peer, and may yet report the other side, which began by this time.
    pub fn lagging_claimant(&self, span: &Span, time_ns: i64) -> Option<Name> {
        let is_awaited = |name, host: &Host| !self.is_given_up(name, host) && host.left_ns(self.horizon_ns).is_none();
        let lags =
            |&name: &Name| self.hosts.get(&name).is_some_and(|it| it.reported_ns < time_ns && is_awaited(name, it));
        self.addresses.holders(span.peer, time_ns).find(lags)
    }

    /// Whether the host shipped past this time, and left or died before this view could hear it.
    pub fn has_gone_after(&self, name: Name, time_ns: i64) -> bool {
        let died_ns = |host: &Host| (host.linked_ns == i64::MIN && self.is_quiet(host)).then_some(host.reached_ns);
        let gone_ns = self.hosts.get(&name).and_then(|host| host.left_ns(self.horizon_ns).or(died_ns(host)));
        gone_ns > Some(time_ns) && self.out_of_reach.binary_search(&name).is_err()
    }

    pub fn first_contact_ns(&self, name: Name) -> Option<i64> {
        self.hosts.get(&name)?.contact_ns
    }

    /// The cluster time before which every span that began on the host has surely sent a stub.
    pub fn reported_until_ns(&self, name: Name) -> i64 {
        self.hosts.get(&name).map_or(i64::MIN, |host| host.reported_ns)
    }

    /// Like `reported_until_ns`, on the host's own clock.
    pub fn linked_ns(&self, name: Name) -> i64 {
        self.hosts.get(&name).map_or(i64::MIN, |host| host.linked_ns)
    }

    /// Why the host may have no record of a span that began between two cluster times.
    pub fn blindness(&self, name: Name, from_ns: i64, until_ns: i64) -> Option<Gap> {
        let host = self.hosts.get(&name)?;
        let (from_ns, until_ns) = (from_ns.saturating_sub(MARGIN_NS), until_ns.saturating_add(MARGIN_NS));
        let time_ns = |ns| self.clocks.correct(name, ns);
        let mut periods = host.blind_periods();
        let period = periods.find(|it| time_ns(it.from_ns) <= until_ns && from_ns <= time_ns(it.until_ns))?;
        Some(if period.is_pause { Gap::AgentSilent(name) } else { Gap::AgentDropped(name) })
    }

    /// Whether a call of this service, that began between two cluster times, may have gone unrecorded at its callee.
    pub fn may_have_missed_callee(&self, service: Name, from_ns: i64, until_ns: i64) -> bool {
        let serves = |host| self.services.callees(service).iter().any(|&callee| self.roles.runs(host, callee));
        let mut lossy = self.hosts.iter().filter(|(_, host)| !host.blind.is_empty());
        lossy.any(|(&host, _)| serves(host) && self.blindness(host, from_ns, until_ns).is_some())
    }

    /// Whether it is pointless to wait for the host's unfinished spans.
    pub fn has_stalled(&self, name: Name) -> bool {
        self.hosts.get(&name).is_none_or(|host| host.stopped || self.is_silent(host))
    }

    fn is_heard_lately(&self, host: &Host) -> bool {
        !host.stopped && host.heard_ns > self.horizon_ns.saturating_sub(WAIT_NS / 2)
    }

    fn is_silent(&self, host: &Host) -> bool {
        host.heard_ns.saturating_add(WAIT_NS) < self.horizon_ns
    }

    /// Why a host has not reported something.
    pub fn blame(&self, name: Name) -> Gap {
        if self.out_of_reach.binary_search(&name).is_ok() {
            return Gap::OutOfReach(name);
        }
        let heard_lately = |host| self.is_heard_lately(host);
        if self.hosts.get(&name).is_some_and(heard_lately) { Gap::AgentLate(name) } else { Gap::AgentSilent(name) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_process_does_not_wait_for_a_host_that_another_had_given_up() {
        let mut fleet = Fleet { now_ns: 1000 * SECOND_NS, horizon_ns: 1000 * SECOND_NS, ..Fleet::new() };
        for (name, since_ns) in [("dead", 0), ("late", 0), ("new", 990 * SECOND_NS)] {
            fleet.know(KnownHost { name: name.into(), since_ns, gone_ns: None, addresses: Vec::new() });
        }
        fleet.take_roll(Roll { horizon_ns: Some(980 * SECOND_NS), hosts: ["late".into()].into_iter().collect() });
        fleet.find_laggards();
        assert_eq!(Vec::from_iter(fleet.stragglers.iter().map(|it| it.host.as_str())), ["late", "new"]);
        assert_eq!(fleet.roll().hosts.len(), 2);
    }

    #[test]
    fn a_new_process_does_not_wait_for_a_host_that_has_left() {
        let mut fleet = Fleet { now_ns: 1000 * SECOND_NS, horizon_ns: 1000 * SECOND_NS, ..Fleet::new() };
        for (name, gone_ns) in [("left", Some(SECOND_NS)), ("late", None)] {
            fleet.know(KnownHost { name: name.into(), since_ns: 0, gone_ns, addresses: Vec::new() });
        }
        fleet.find_laggards();
        assert_eq!(Vec::from_iter(fleet.stragglers.iter().map(|it| it.host.as_str())), ["late"]);
    }
}
