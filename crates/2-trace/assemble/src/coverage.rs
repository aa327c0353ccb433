//! For which times each host's agent vouches: up to how far it has reported, but for the periods that it left uncovered.

mod cohorts;
mod holes;
mod lapses;
mod survey;

use reqpath_records::{
    ClockAnchor, FINAL_WITHIN_NS, GONE_AFTER_NS, KnownHost, MILLISECOND_NS, Name, REQUEST_NS_MAX, SECOND_NS, Uncovered,
    WorkerId,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::cohorts::Heard;
pub(crate) use self::cohorts::Watermarks;
pub(crate) use self::holes::{Hole, Hosts, Why};
use self::lapses::Lapses;
use self::survey::Survey;
use crate::dense_map::DenseMap;
use crate::progress::Progress;
use crate::reasons::Gap;
use crate::roles::Roles;
use crate::warm::{CHUNK, Depth, warm_in_depth};
use crate::{Clocks, WAIT_NS};

/// A host that is silent this long is taken to be dead, and an agent that has stopped not to be restarting.
pub(crate) const GIVEN_UP_AFTER_NS: i64 = 120 * SECOND_NS;
pub(crate) const FORGET_AFTER_NS: i64 = GONE_AFTER_NS;
/// A late agent still ships every quarter of a second.
const QUIET_NS: i64 = SECOND_NS;
/// Hearing a host for this long shows what its processes do.
const WATCHED_NS_MIN: i64 = 10 * SECOND_NS;
/// A smaller change of an anchor is not told, and nor is one within a quarter of its uncertainty.
const ANCHOR_CHANGE_NS_MIN: i64 = MILLISECOND_NS;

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
    /// They are stored, and wait for their linker.
    Queue,
    /// They are stored on nodes that cannot be read.
    AbsentNodes,
}

#[derive(Clone)]
pub(crate) struct Coverage {
    /// This worker's own, and those in no cohort. Only these are ever scanned.
    hosts: DenseMap<Name, Host>,
    /// The rest, each with its worker and as it was last told.
    in_cohorts: DenseMap<Name, (WorkerId, Host)>,
    watermarks: FxHashMap<WorkerId, Heard>,
    pub lapses: Lapses,
    pub news: News,
    pub backlogs: FxHashMap<Name, Backlog>,
    pub survey: Survey,
    pub now_ns: i64,
    horizon_ns: i64,
    /// Time less any outage or leap of the clocks, neither of which makes a host silent.
    uptime_ns: i64,
    /// The horizon of the latest assembler checkpoint that it has taken.
    pub recalled_ns: i64,
}

/// What the other workers have yet to hear of a worker's hosts.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct News {
    hosts: Vec<Progress>,
    watermarks: Option<Watermarks>,
}

impl News {
    /// Empty if there is none.
    pub fn encode(&self) -> Vec<u8> {
        if self.hosts.is_empty() && self.watermarks.is_none() {
            return Vec::new();
        }
        let tenures = Vec::from_iter(self.hosts.iter().map(|progress| progress.tenure));
        postcard::to_stdvec(&(self, tenures)).expect("news serializes")
    }

    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        let (mut news, rest) = postcard::take_from_bytes::<News>(bytes)?;
        let tenures: Vec<u64> = if rest.is_empty() { Vec::new() } else { postcard::from_bytes(rest)? };
        news.hosts.iter_mut().zip(tenures).for_each(|(progress, tenure)| progress.tenure = tenure);
        Ok(news)
    }

    /// They must be told no sooner than the rest.
    pub fn take_watermarks(&mut self) -> Option<News> {
        Some(News { hosts: Vec::new(), watermarks: Some(self.watermarks.take()?) })
    }
}

/// Times are cluster time, unless said.
#[derive(Clone, Copy)]
struct Host {
    /// In the present view, in which some stubs may have had to be sent again.
    told: Option<Told>,
    was_ever_told: bool,
    /// Only of a new host. Its agent may have crashed before its first batch, which leaves no hole.
    first_report_ns: i64,
    /// Its latest report in any view, on its own clock.
    own_reported_ns: i64,
    /// The furthest that it has reported in any view, or else its first contact.
    reached_ns: i64,
    heard_ns: i64,
    /// The uptimes at its first and last signs of life.
    seen_ns: Option<(i64, i64)>,
    cohort: Option<u8>,
    /// As it was last told, by this worker or another.
    anchor: Option<ClockAnchor>,
    listing: Option<Listing>,
    /// This worker keeps its record for a next owner.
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
    /// Of the owner that told it, and whether that is this worker.
    tenure: u64,
    is_from_here: bool,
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

/// What outlasts a worker of a host's coverage. No batch would tell it again once the host's spans are sealed.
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
        first_report_ns: i64::MIN,
        own_reported_ns: i64::MIN,
        reached_ns: i64::MIN,
        heard_ns: i64::MIN,
        seen_ns: None,
        cohort: None,
        anchor: None,
        listing: None,
        is_own: false,
    };

    fn see(&mut self, uptime_ns: i64) {
        self.seen_ns.get_or_insert((uptime_ns, uptime_ns)).1 = uptime_ns;
    }

    fn is_watched(&self) -> bool {
        self.seen_ns.is_some_and(|(first_ns, last_ns)| last_ns - first_ns > WATCHED_NS_MIN)
    }

    /// Only then may this worker speak for it. A checkpoint also has records of hosts that others go on linking.
    fn is_told_here(&self) -> bool {
        self.told.is_some_and(|told| told.is_from_here)
    }

    /// Owners' messages take different ways, so an earlier owner's can come last.
    fn has_later_owner_than(&self, progress: &Progress) -> bool {
        self.told.is_some_and(|told| told.tenure > progress.tenure)
    }

    /// Whether its cohort's watermark says all that the other workers need of this.
    fn expects(&self, progress: &Progress) -> bool {
        let is_near = |(old, new): (ClockAnchor, ClockAnchor)| {
            let change_ns =
                old.offset_ns.abs_diff(new.offset_ns).max(old.uncertainty_ns.abs_diff(new.uncertainty_ns) / 2);
            change_ns <= (new.uncertainty_ns / 4).max(ANCHOR_CHANGE_NS_MIN) as u64
        };
        self.cohort.is_some()
            && self.anchor.zip(progress.anchor).map_or(self.anchor == progress.anchor, is_near)
            && self.told.is_some_and(|told| (told.is_declared, told.tenure) == (progress.is_declared, progress.tenure))
            && progress.reported_ns >= self.own_reported_ns
            && (progress.last, progress.unlinked_s, progress.uncovered.len()) == (false, 0, 0)
    }

    fn hear(&mut self, progress: &Progress, is_from_here: bool, [now_ns, uptime_ns]: [i64; 2], clocks: &mut Clocks) {
        let &Progress { host: name, reported_ns: own_ns, unlinked_s, age_ns, anchor, last, is_declared, .. } = progress;
        // Each view is told again how far a dead agent came, which is no sign of life.
        if self.told.is_some() || own_ns != self.own_reported_ns {
            self.heard_ns = now_ns.saturating_sub(age_ns);
            self.see(uptime_ns);
        }
        let by_anchor_ns = progress.by_anchor_ns();
        anchor.into_iter().for_each(|anchor| clocks.anchor(name, anchor, now_ns));
        let surely_ns = clocks.correct_at_earliest(name, own_ns, now_ns).saturating_sub(clocks.dating_error_ns(name));
        let reported_ns = if last { i64::MAX } else { surely_ns };
        let unlinked_ns = i64::from(unlinked_s) * SECOND_NS;
        let linked_ns = if unlinked_s == 0 { reported_ns } else { surely_ns.saturating_sub(unlinked_ns) };
        let (stopped_ns, tenure) = (last.then_some(by_anchor_ns), progress.tenure);
        self.told = Some(Told { reported_ns, linked_ns, stopped_ns, is_declared, tenure, is_from_here });
        if !self.was_ever_told && self.listing.is_some_and(|it| it.since_ns > now_ns.saturating_sub(GIVEN_UP_AFTER_NS))
        {
            self.first_report_ns = by_anchor_ns.min(now_ns);
        }
        (self.own_reported_ns, self.was_ever_told) = (own_ns, true);
        self.reached_ns = self.reached_ns.max(by_anchor_ns.min(now_ns));
    }
}

impl Coverage {
    pub fn new() -> Self {
        let (hosts, in_cohorts, watermarks, lapses, news, backlogs) = Default::default();
        let (survey, [now_ns, horizon_ns, recalled_ns]) = (Survey::new(), [i64::MIN; 3]);
        Coverage {
            hosts,
            in_cohorts,
            watermarks,
            lapses,
            news,
            backlogs,
            survey,
            now_ns,
            horizon_ns,
            uptime_ns: 0,
            recalled_ns,
        }
    }

    #[inline(always)]
    fn host(&self, name: Name) -> Option<Host> {
        let carried = |(worker_id, host): &(WorkerId, Host)| {
            self.watermarks.get(worker_id).and_then(|it| host.carried(it)).unwrap_or(*host)
        };
        self.in_cohorts.get(name).map(carried).or_else(|| self.hosts.get(name).copied())
    }

    fn host_mut(&mut self, name: Name) -> &mut Host {
        match self.in_cohorts.get_mut(name) {
            Some((_, host)) => host,
            None => self.hosts.get_or_insert_with(name, || Host::UNHEARD),
        }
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
        let carried = Vec::from_iter(self.in_cohorts.keys().filter_map(|name| Some((name, self.host(name)?))));
        carried.into_iter().for_each(|(name, host)| self.hosts.insert(name, host));
        self.hosts.values_mut().for_each(|host| (host.told, host.cohort) = (None, None));
        (self.in_cohorts, self.watermarks, self.news, self.survey.watermarks) = Default::default();
        self.survey.outdate();
    }

    /// For a look-up of any worker's host.
    #[inline(always)]
    pub fn warm(&self, name: Name, depth: Depth) {
        self.in_cohorts.warm(name, depth);
        self.hosts.warm(name, depth);
    }

    pub fn hear_own(&mut self, progress: &[Progress], clocks: &mut Clocks) {
        for chunk in progress.chunks(CHUNK) {
            warm_in_depth!([0, 1], chunk, |it, depth| (self.hosts.warm(it.host, depth), clocks.warm(it.host, depth)));
            chunk.iter().for_each(|progress| self.hear_own_host(progress, clocks));
        }
    }

    fn hear_own_host(&mut self, progress: &Progress, clocks: &mut Clocks) {
        let name = progress.host;
        if self.host(name).is_some_and(|host| host.has_later_owner_than(progress)) {
            // Only its holes are still news.
            self.news.hosts.extend((!progress.uncovered.is_empty()).then(|| progress.clone()));
            return;
        }
        let taken_over = || self.in_cohorts.remove(name).map_or(Host::UNHEARD, |(_, it)| Host { cohort: None, ..it });
        let host = self.hosts.get_or_insert_with(name, taken_over);
        let (is_news, is_first) = (!host.expects(progress), host.told.is_none());
        clocks.release(name);
        host.hear(progress, true, [self.now_ns, self.uptime_ns], clocks);
        if is_news {
            (host.is_own, host.cohort, host.anchor) = (true, None, progress.anchor);
            // A worker may be new in this view.
            let uncovered = if is_first { self.lapses.of(name) } else { &progress.uncovered }.to_vec();
            self.news.hosts.push(Progress { uncovered, ..*progress });
        }
    }

    pub fn hear(&mut self, from: WorkerId, News { hosts, watermarks }: News, clocks: &mut Clocks) {
        let (time_ns, uptime_ns) = (self.now_ns, self.uptime_ns);
        for progress @ Progress { host: name, cohort, .. } in &hosts {
            self.lapses.note(*name, &progress.uncovered);
            let mut host = self.host(*name).unwrap_or(Host::UNHEARD);
            if host.has_later_owner_than(progress) {
                continue;
            }
            // Workers that have yet to hear its next owner must not carry it on with this one's cohort.
            if host.cohort.take().is_some() && host.is_told_here() {
                self.news.hosts.push(host.restate(*name, time_ns));
            }
            // As a host changes hands, either owner can hear of an earlier time than it has linked itself.
            if progress.by_anchor_ns() >= host.reached_ns {
                clocks.release(*name);
            } else if let Some(anchor) = progress.anchor.filter(|_| host.is_own) {
                clocks.hold_against(*name, anchor);
            }
            host.hear(progress, false, [time_ns, uptime_ns], clocks);
            (host.is_own, host.cohort, host.anchor) = (false, *cohort, progress.anchor);
            if cohort.is_some() {
                self.hosts.remove(*name);
                self.in_cohorts.insert(*name, (from, host));
            } else {
                self.in_cohorts.remove(*name);
                self.hosts.insert(*name, host);
            }
        }
        self.watermarks.extend(watermarks.map(|watermarks| (from, Heard { watermarks, time_ns, uptime_ns })));
    }

    fn record(&self, name: Name, host: &Host, roles: &Roles) -> Option<HostRecord> {
        let (&Host { own_reported_ns, reached_ns, heard_ns, .. }, (first_ns, last_ns)) = (host, host.seen_ns?);
        let (watched_ns, silent_ns) = (last_ns - first_ns, self.uptime_ns - last_ns);
        let (uncovered, services) = (self.lapses.of(name).to_vec(), roles.services(name).to_vec());
        Some(HostRecord { name, own_reported_ns, reached_ns, heard_ns, watched_ns, silent_ns, uncovered, services })
    }

    /// Of this worker's hosts and of all silent ones, each with whether it is silent.
    pub fn records(&self, roles: &Roles) -> impl Iterator<Item = (HostRecord, bool)> {
        let kept = self.hosts.iter().filter(|(_, host)| host.is_own || self.is_quiet(host));
        kept.filter_map(|(name, host)| Some((self.record(name, host, roles)?, self.has_silent_agent(name, host))))
    }

    fn has_silent_agent(&self, name: Name, host: &Host) -> bool {
        self.is_quiet(host) || self.lapses.has_missed_a_clashing_agent(name)
    }

    /// Of this worker's hosts that the other workers would otherwise know less of.
    pub fn records_to_tell(&self, roles: &Roles) -> Vec<HostRecord> {
        let untold =
            self.hosts.iter().filter(|&(name, it)| it.is_own && (it.told.is_none() || self.has_silent_agent(name, it)));
        untold.filter_map(|(name, host)| self.record(name, host, roles)).collect()
    }

    pub fn recall(&mut self, record: HostRecord, is_own: bool, roles: &mut Roles) {
        let last_ns = self.uptime_ns - record.silent_ns;
        self.lapses.note(record.name, &record.uncovered);
        let host = self.host_mut(record.name);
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
        let mut lapses = std::mem::take(&mut self.lapses);
        lapses.tidy(clocks, |name| self.host(name).map_or(i64::MAX, |it| it.reached_ns.saturating_sub(REQUEST_NS_MAX)));
        self.lapses = lapses;
        let stale_ns = self.uptime_ns - FORGET_AFTER_NS;
        let is_stale = |host: &Host| match (host.seen_ns, host.listing) {
            (Some((_, seen_ns)), _) => seen_ns < stale_ns,
            (None, listing) => listing.is_some_and(|it| it.uptime_ns < stale_ns && it.since_ns < self.now_ns),
        };
        let stale = self.hosts.iter().filter(|(_, host)| is_stale(host)).map(|(name, _)| name).collect();
        self.hosts.retain(|_, host| !is_stale(host));
        stale
    }

    pub fn has_heard(&self, name: Name) -> bool {
        self.host(name).is_some_and(|host| host.was_ever_told)
    }

    fn told(&self, name: Name) -> Option<Told> {
        self.host(name)?.told
    }

    pub fn note_contact(&mut self, name: Name, contact_ns: i64) {
        self.host_mut(name).listing.iter_mut().for_each(|it| it.contact_ns = it.contact_ns.max(contact_ns));
    }

    pub fn first_contact_ns(&self, name: Name) -> Option<i64> {
        Some(self.host(name)?.listing?.contact_ns)
    }

    /// The cluster time before which every span that began on the host has surely sent a stub.
    pub fn reported_ns(&self, name: Name) -> i64 {
        self.told(name).map_or(i64::MIN, |told| told.reported_ns)
    }

    /// The same on the host's own clock.
    pub fn own_reported_ns(&self, name: Name) -> i64 {
        self.host(name).filter(|host| host.told.is_some()).map_or(i64::MIN, |host| host.own_reported_ns)
    }

    /// On its own clock, in any view. `None` if the host is forgotten.
    pub fn last_report_ns(&self, name: Name) -> Option<i64> {
        self.host(name).map(|host| host.own_reported_ns)
    }

    /// The furthest that it has reported in any view.
    pub fn reached_ns(&self, name: Name) -> i64 {
        self.host(name).filter(|host| host.heard_ns > i64::MIN).map_or(i64::MIN, |host| host.reached_ns)
    }

    pub fn linked_ns(&self, name: Name) -> i64 {
        self.told(name).map_or(i64::MIN, |told| told.linked_ns)
    }

    /// Whether its agent declares what it covers, and had begun to report by then.
    pub fn declares(&self, name: Name, time_ns: i64) -> bool {
        let host = self.host(name).filter(|host| host.listing.is_some_and(|it| it.since_ns < time_ns));
        host.is_some_and(|host| host.first_report_ns < time_ns && host.told.is_some_and(|told| told.is_declared))
    }

    /// What the host has left uncovered, its agent's stop included.
    pub fn holes_of(&self, name: Name, clocks: &Clocks) -> impl Iterator<Item = Hole> {
        self.lapses.holes(name, clocks).chain(self.stopped_ns(name).map(|stopped_ns| restart(name, stopped_ns)))
    }

    /// When its agent stopped or it was retired.
    pub fn stopped_ns(&self, name: Name) -> Option<i64> {
        self.stop_ns(&self.host(name)?)
    }

    /// By the catalog only once the horizon has passed all that the host shipped.
    fn stop_ns(&self, host: &Host) -> Option<i64> {
        let listed_ns = || host.listing?.gone_ns.filter(|&ns| ns < self.horizon_ns.saturating_sub(WAIT_NS));
        host.told.map_or_else(listed_ns, |told| told.stopped_ns)
    }

    /// Whether the host shipped past this time, and left or died before this view could hear that.
    pub fn has_gone_after(&self, name: Name, time_ns: i64) -> bool {
        // A next owner tells only of the batches that had unsealed spans.
        let is_untold =
            |host: &Host| host.told.is_none_or(|it| it.reported_ns.saturating_add(SECOND_NS) < host.reached_ns);
        let host = self.host(name).filter(|host| is_untold(host) && !self.backlogs.contains_key(&name));
        host.and_then(|host| self.stop_ns(&host).or(self.is_quiet(&host).then_some(host.reached_ns))) > Some(time_ns)
    }

    /// Whether the host may yet report a span that began by then.
    pub fn may_yet_report(&self, name: Name, time_ns: i64) -> bool {
        let is_remembered = |host: &Host| host.reached_ns > time_ns.saturating_sub(FORGET_AFTER_NS);
        let is_running = self.host(name).is_some_and(|host| is_remembered(&host) && self.stop_ns(&host).is_none());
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
        self.host(name).is_none_or(|host| host.heard_ns.saturating_add(duration_ns) < self.horizon_ns)
    }

    /// Since its last sign of life, less any outage of the cluster. One that has been forgotten has gone.
    #[inline]
    pub fn silent_ns(&self, name: Name) -> i64 {
        let Some(host) = self.host(name) else { return GONE_AFTER_NS };
        let silent_ns = match (host.seen_ns, host.listing) {
            (Some((_, seen_ns)), _) => self.uptime_ns - seen_ns,
            // An old host that was still remembered would have a record.
            (None, Some(it)) if it.since_ns <= self.recalled_ns.saturating_sub(FORGET_AFTER_NS) => GONE_AFTER_NS,
            (None, Some(it)) => (self.uptime_ns - it.uptime_ns).min(self.now_ns.saturating_sub(it.since_ns)),
            (None, None) => 0,
        };
        if silent_ns > QUIET_NS && self.backlogs.contains_key(&name) { 0 } else { silent_ns }
    }

    /// Whether its own records show what it does.
    pub fn is_familiar(&self, name: Name, roles: &Roles) -> bool {
        let services = roles.services(name);
        self.host(name).is_some_and(|it| it.is_watched())
            && !services.is_empty()
            && services.iter().all(|&service| roles.knows(service))
    }

    /// It has been heard, but not just now.
    fn is_quiet(&self, host: &Host) -> bool {
        (i64::MIN + 1..self.horizon_ns.saturating_sub(QUIET_NS)).contains(&host.heard_ns)
    }

    fn is_heard_lately(&self, host: &Host) -> bool {
        self.stop_ns(host).is_none() && host.heard_ns > self.horizon_ns.saturating_sub(WAIT_NS / 2)
    }

    /// One that the cluster has worked off lingers while the host's progress is on its way, which full links delay.
    pub fn note_backlogs(&mut self, backlogs: Vec<(Name, Backlog)>) {
        let earlier = std::mem::take(&mut self.backlogs);
        let is_behind = |name| self.reported_ns(name) < self.horizon_ns.saturating_sub(WAIT_NS / 2);
        let lingers = |&(name, backlog): &(Name, Backlog)| {
            backlog.held_by == Holder::Queue
                && self.now_ns.saturating_sub(backlog.awaited_until_ns) < FINAL_WITHIN_NS + WAIT_NS / 2
                && is_behind(name)
                && self.host(name).is_some_and(|host| self.is_heard_lately(&host))
        };
        self.backlogs = earlier.into_iter().filter(lingers).chain(backlogs).collect();
    }

    /// Why a host has not reported something.
    pub fn blame(&self, name: Name) -> Gap {
        match self.backlogs.get(&name).map(|backlog| backlog.held_by) {
            Some(Holder::AbsentNodes) => Gap::OutOfReach(name),
            Some(Holder::Queue) => Gap::Queued(name),
            Some(Holder::Agent) => Gap::AgentLate(name),
            None if self.host(name).is_some_and(|host| self.is_heard_lately(&host)) => Gap::AgentLate(name),
            None => Gap::AgentSilent(name),
        }
    }
}

fn restart(host: Name, stopped_ns: i64) -> Hole {
    Hole { host, why: Why::Stopped, from_ns: stopped_ns, until_ns: stopped_ns.saturating_add(GIVEN_UP_AFTER_NS) }
}

#[cfg(test)]
mod tests;
