//! Counts traces into cells. A span that went well costs one tally, and a request up to three more.

use std::sync::LazyLock;

use reqpath_records::{Endpoint, Kind, Labels, Member, Name, Reason, SECOND_NS, Trace, Trouble};
use reqpath_segments::{Source, SpanRow, SpanTable};
use rustc_hash::{FxHashMap, FxHashSet};

use super::pages::Page;
use super::tallies::Tallies;
use super::tally::microseconds;
use super::traits::Traits;
use super::{Cells, Detail, Fact, Group, Origin, Scope};
use crate::TraceSummary;
use crate::critical_path::Walker;
use crate::figures::{Answer, Beyond, Listener, Site, size_class};
use crate::format::doubt_per_mille;

/// A crawler calls endless addresses, so a segment keeps only this many of each service's.
const ADDRESSES_MAX: usize = 32;
/// Who listens where, and which requests call whom, is learned from a segment's first traces, and then from one in 16.
const FIRST_TRACES: u64 = 32;
const SAMPLE_BITS: u32 = 4;
/// A less sure link may show a call that such requests never make.
const SAMPLED_CONFIDENCE_MIN: f32 = 0.9;
const LISTENERS_MAX: usize = 192;

static ANY_METHOD: LazyLock<Name> = LazyLock::new(|| Name::new(""));

pub(crate) struct Counter<'a> {
    table: &'a SpanTable,
    tallies: Tallies,
    classes: Vec<Class>,
    /// For each source, once it has served a request or begun a trace: the facts of its member, and of its version.
    sources: Vec<Option<(u32, Option<u32>)>>,
    addresses: FxHashMap<Name, FxHashSet<Endpoint>>,
    traces: u64,
    has_fifth_level: bool,
    /// These three are of the present trace.
    sites: Vec<Site>,
    has_read_request: Vec<bool>,
    walker: Walker,
}

/// Most classes have one thing beyond them, so the facts of the latest are kept at hand.
struct Class {
    traits: Traits,
    /// What lay beyond, what of that was kept, and the fact.
    spans: Option<(Beyond, Beyond, u32)>,
    callees: Option<(Beyond, u32)>,
}

impl Cells {
    pub fn counted(table: &SpanTable, has_fifth_level: bool) -> Self {
        let mut cells = Cells::default();
        for (.., page) in Counter::pages_of(table, has_fifth_level) {
            cells.add_page(&page, &Scope::Everything).expect("it was just written");
        }
        cells
    }

    /// For a trace that its stamp made late.
    pub fn add_incomplete(&mut self, summary: &TraceSummary) {
        self.groups.entry(Group::of_incomplete(summary)).or_default().entry(Fact::Incomplete).or_default().count += 1;
    }
}

impl Group {
    /// For facts that hold whatever the entry.
    fn for_all(detail: Detail, summary: &TraceSummary) -> Self {
        Group { entry: None, ..Group::new(detail, summary, Origin::Loose) }
    }

    /// Whatever its origin, it is counted with its entry's requests.
    fn of_incomplete(summary: &TraceSummary) -> Self {
        Group::new(Detail::Requests, summary, Origin::Request)
    }
}

impl<'a> Counter<'a> {
    /// Nodes below level 5 cannot read a page that has statuses or teams.
    pub fn new(table: &'a SpanTable, has_fifth_level: bool) -> Self {
        let class = |example| Class { traits: Traits::of(&example, has_fifth_level), spans: None, callees: None };
        Counter {
            table,
            tallies: Tallies::with_capacity(2 * table.classes().len() + table.sources().len(), table.rows().len()),
            classes: table.examples().map(class).collect(),
            sources: vec![None; table.sources().len()],
            addresses: FxHashMap::default(),
            traces: 0,
            has_fifth_level,
            sites: Vec::new(),
            has_read_request: Vec::new(),
            walker: Walker::default(),
        }
    }

    /// For traces that were read back.
    pub fn pages_of(table: &'a SpanTable, has_fifth_level: bool) -> Vec<Page> {
        let mut counter = Counter::new(table, has_fifth_level);
        (0..table.trace_count()).for_each(|trace| counter.add(trace, &TraceSummary::in_table(table, trace)));
        counter.finish()
    }

    pub fn finish(self) -> Vec<Page> {
        self.tallies.encode()
    }

    pub fn add(&mut self, trace: usize, summary: &TraceSummary) {
        let (head, rows) = (self.table.head(trace), self.table.rows_of(trace));
        let root = *self.traits(&rows[0]);
        self.traces += 1;
        self.add_listeners(head, rows, summary);
        self.load_sites(rows);
        if root.is_blind_mark {
            return self.add_spans(rows, Group::for_all(Detail::Operations, summary));
        }
        if !summary.complete {
            self.count(Group::of_incomplete(summary), Fact::Incomplete);
            for &reason in head.reasons.iter().filter(|reason| is_unreported(reason)) {
                self.count(Group::for_all(Detail::Requests, summary), Fact::Gap(reason));
            }
        }
        let is_everywhere = |check: &_| rows.iter().all(|row| self.traits(row).key_check == Some(*check));
        if let Some(check) = root.key_check.filter(is_everywhere) {
            self.count(Group::for_all(Detail::Requests, summary), Fact::KeyCheck(check));
        }
        let origin = match (root.site.kind, head.caused_by) {
            (Kind::Server, Some(cause)) => Origin::AbandonedBy(cause.instance.service()),
            (Kind::Server, None) if !root.is_message && !lacks_caller(&head.reasons, &self.sites) => Origin::Request,
            _ => Origin::Loose,
        };
        self.add_spans(rows, Group::new(Detail::Operations, summary, origin));
        self.add_requests(rows, summary);
        if self.is_sampled() {
            self.add_reaches(rows, summary);
        }
        self.add_trace(head, rows, summary, origin);
    }

    #[inline]
    fn traits(&self, row: &SpanRow) -> &Traits {
        &self.classes[row.class as usize].traits
    }

    /// Steps of the golden ratio keep time with no round of requests.
    fn is_sampled(&self) -> bool {
        self.traces <= FIRST_TRACES || self.traces.wrapping_mul(0x9e37_79b9_7f4a_7c15).leading_zeros() >= SAMPLE_BITS
    }

    fn count(&mut self, group: Group, fact: Fact) {
        let group = self.tallies.group(group);
        self.count_in(group, fact);
    }

    fn count_in(&mut self, group: u32, fact: Fact) {
        let cell = self.tallies.cell_of(group, fact);
        self.tallies.at(cell).count += 1;
    }

    fn load_sites(&mut self, rows: &[SpanRow]) {
        self.sites.clear();
        for row in rows {
            let Traits { site, unobserved_beyond, .. } = self.classes[row.class as usize].traits;
            let beyond = Beyond::without_child(site.kind, unobserved_beyond, row.peer);
            Site { beyond, ..site }.push_under(row.parent(), &mut self.sites);
        }
    }

    fn add_trace(&mut self, head: &Trace, rows: &[SpanRow], summary: &TraceSummary, origin: Origin) {
        let group = self.tallies.group(Group::new(Detail::Requests, summary, origin));
        let cell = self.tallies.cell_of(group, Fact::Traces);
        self.tallies.count_one(cell, summary.failure.is_some(), summary.duration_ns);
        if let Some(failure) = head.first_failure {
            let cell = self.tallies.cell_of(group, Fact::Failure(self.sites[failure.span as usize], failure.reason));
            let doubt = doubt_per_mille(failure.confidence);
            self.tallies.count_one(cell, false, None).amount += u64::from(1000 - doubt);
            self.tallies.add_example(cell, doubt, head.id);
        }
        if !self.traits(&rows[0]).went_well && self.table.span(&rows[0]).span.is_hidden() {
            let is_wholly_hidden = rows.iter().all(|row| !self.traits(row).has_web_outcome);
            let cell = self.tallies.cell_of(group, Fact::HiddenRequests);
            self.tallies.count_one(cell, false, None).amount += u64::from(is_wholly_hidden);
        }
    }

    /// It also takes from `sites` the addresses that are not kept.
    fn add_spans(&mut self, rows: &[SpanRow], group: Group) {
        let group = self.tallies.group(group);
        self.walker.walk(rows.iter().map(|row| (row.parent(), row.start_ns, row.last_ns)));
        self.has_read_request.clear();
        for (at, row) in rows.iter().enumerate() {
            let fact = self.fact_of_spans(row, at);
            let (traits, cell) = (&self.classes[row.class as usize].traits, self.tallies.cell(group, fact));
            let cell = self.tallies.count_one(cell, traits.failed, timed_ns(row, traits));
            let own_ns = if traits.is_wait { 0 } else { self.walker.own_ns[at] };
            cell.amount = cell.amount.saturating_add(microseconds(own_ns));
            let Traits { status, went_well, is_web, has_counted_status, site: Site { kind, .. }, .. } = *traits;
            if has_counted_status {
                self.count_in(group, Fact::Status(self.sites[at], status));
            }
            let (trouble, is_hidden) = if went_well { (None, false) } else { self.add_unusual(rows, at, group) };
            // Users get the first answer on its way that can be read.
            let is_read_above = row.parent().is_some_and(|parent| self.has_read_request[parent]);
            let is_read = (kind == Kind::Server) & !is_hidden;
            self.has_read_request.push(is_read | is_read_above);
            if is_read & is_web & !is_read_above {
                let cell = self.tallies.cell_of(group, Fact::Answers(self.sites[at]));
                self.tallies.add_to(cell, Answer::of(trouble, status) as u8);
            }
        }
    }

    #[inline]
    fn fact_of_spans(&mut self, row: &SpanRow, at: usize) -> u32 {
        let (site, known) = (&mut self.sites[at], &mut self.classes[row.class as usize].spans);
        match *known {
            Some((beyond, kept, fact)) if beyond == site.beyond => {
                site.beyond = kept;
                fact
            }
            _ => {
                let beyond = site.beyond;
                limit_addresses(site, &mut self.addresses);
                known.insert((beyond, site.beyond, self.tallies.fact(Fact::Spans(*site)))).2
            }
        }
    }

    /// Returns its trouble, and whether its outcome is hidden.
    fn add_unusual(&mut self, rows: &[SpanRow], at: usize, group: u32) -> (Option<Trouble>, bool) {
        let (row, site, span) = (&rows[at], self.sites[at], self.table.span(&rows[at]).span);
        if let Some(trouble) = Trouble::proven(&span) {
            let was_passed = row.parent().is_some_and(|parent| self.traits(&rows[parent]).went_well);
            let (duration_ns, cell) =
                (timed_ns(row, self.traits(row)), self.tallies.cell_of(group, Fact::Trouble(site, trouble)));
            self.tallies.count_one(cell, false, duration_ns).amount += u64::from(was_passed);
        } else if span.is_hidden()
            && (span.kind == Kind::Client || row.parent().is_none() && !self.traits(row).is_message)
        {
            let cell = self.tallies.cell_of(group, Fact::Hidden(site));
            self.tallies.add_to(cell, size_class(span.resp_bytes));
        }
        (Trouble::of(&span), span.is_hidden())
    }

    /// Counts the requests by their callers, instances and versions.
    fn add_requests(&mut self, rows: &[SpanRow], summary: &TraceSummary) {
        let (mut callees, mut members, mut versions) = (None, None, None);
        // A job serves no request, and has a team too.
        self.facts_of_source(&rows[0], summary);
        for row in rows {
            let traits = &self.classes[row.class as usize].traits;
            let Traits { failed, has_end, is_mark, is_blind_mark, is_failed_connection, has_process_age, .. } = *traits;
            let (is_served, duration_ns) = (traits.site.kind == Kind::Server && !is_blind_mark, timed_ns(row, traits));
            if let Some(parent) = row.parent().filter(|&parent| self.sites[parent].kind == Kind::Client && !is_mark) {
                let group =
                    *callees.get_or_insert_with(|| self.tallies.group(Group::for_all(Detail::Operations, summary)));
                let fact = self.fact_of_callees(&rows[parent], parent);
                let cell = self.tallies.cell(group, fact);
                self.tallies.count_one(cell, false, duration_ns);
            }
            if !is_served {
                continue;
            }
            let (member, version) = self.facts_of_source(row, summary);
            if is_failed_connection || !is_mark {
                let group = Group::for_all(Detail::Members, summary);
                let group = match is_failed_connection {
                    true => self.tallies.group(Group { origin: Origin::Probe, ..group }),
                    false => *members.get_or_insert_with(|| self.tallies.group(group)),
                };
                let cell = self.tallies.cell(group, member);
                self.tallies.count_one(cell, failed, has_end.then_some(row.last_ns.saturating_sub(row.start_ns)));
            }
            if version.is_none() && !has_process_age {
                continue;
            }
            let group = *versions.get_or_insert_with(|| self.tallies.group(Group::for_all(Detail::Versions, summary)));
            if let Some(version) = version {
                let cell = self.tallies.cell(group, version);
                self.tallies.at(cell).count += 1;
            }
            if let Some(span) = has_process_age.then(|| self.table.span(row).span)
                && let Some(age_s) = span.facts.process_age_s
            {
                self.count_in(group, Fact::Process(span.member(), row.start_ns / SECOND_NS - i64::from(age_s)));
            }
        }
    }

    #[inline]
    fn fact_of_callees(&mut self, call: &SpanRow, at: usize) -> u32 {
        let (site, known) = (&self.sites[at], &mut self.classes[call.class as usize].callees);
        match *known {
            Some((beyond, fact)) if beyond == site.beyond => fact,
            _ => known.insert((site.beyond, self.tallies.fact(Fact::Answers(Site { method: *ANY_METHOD, ..*site })))).1,
        }
    }

    #[inline]
    fn facts_of_source(&mut self, row: &SpanRow, summary: &TraceSummary) -> (u32, Option<u32>) {
        self.sources[row.source as usize].unwrap_or_else(|| self.add_source(row.source as usize, summary))
    }

    fn add_source(&mut self, number: usize, summary: &TraceSummary) -> (u32, Option<u32>) {
        let Source { instance, labels, .. } = self.table.sources()[number];
        let label = |key| Some(Name::new(labels?.get(key)?));
        if let Some(team) = label(Labels::TEAM).filter(|_| self.has_fifth_level) {
            self.count(Group::for_all(Detail::Versions, summary), Fact::Team(instance.service(), team));
        }
        let version = label(Labels::VERSION).map(|it| self.tallies.fact(Fact::Version(instance.service(), it)));
        *self.sources[number].insert((self.tallies.fact(Fact::Member(Member { instance, labels })), version))
    }

    fn add_reaches(&mut self, rows: &[SpanRow], summary: &TraceSummary) {
        let group = self.tallies.group(Group::for_all(Detail::Operations, summary));
        for (at, row) in rows.iter().enumerate().filter(|(_, row)| row.confidence >= SAMPLED_CONFIDENCE_MIN) {
            if let (Site { kind: Kind::Client, beyond, .. }, Some(parent)) = (self.sites[at], row.parent()) {
                self.count_in(group, Fact::Reaches(Site { beyond, ..self.sites[parent] }));
            }
        }
    }

    fn add_listeners(&mut self, head: &Trace, rows: &[SpanRow], summary: &TraceSummary) {
        let (root, is_sampled) = (*self.traits(&rows[0]), self.is_sampled());
        // These roots may be all that tells who is behind a call.
        let is_mark = root.is_failed_connection || root.is_blind_mark;
        if !is_sampled && head.caused_by.is_none() && !is_mark {
            return;
        }
        // Nothing need listen where a connection fails, so those addresses are kept apart.
        let origin = if root.is_failed_connection { Origin::Loose } else { Origin::Probe };
        let group = self.tallies.group(Group { origin, ..Group::for_all(Detail::Operations, summary) });
        for row in &rows[..if is_sampled { rows.len() } else { 1 }] {
            let Site { kind: Kind::Server, service, .. } = self.traits(row).site else { continue };
            let local = Endpoint { octets: self.table.sources()[row.source as usize].address, port: row.local_port };
            let call = row.parent().map(|parent| &rows[parent]);
            let (address, seen_by) = call.map_or((local, service), |call| (call.peer, self.traits(call).site.service));
            let fact = Fact::Listens(Listener { address, service, seen_by });
            if self.tallies.group_size(group) < LISTENERS_MAX || is_mark || self.tallies.has(group, &fact) {
                self.count_in(group, fact);
            }
        }
    }
}

#[inline]
fn timed_ns(row: &SpanRow, traits: &Traits) -> Option<i64> {
    (traits.has_end & !traits.is_wait).then_some(row.last_ns.saturating_sub(row.start_ns))
}

/// Whether a monitored host called the root. Some reasons fit a gap on either side, and a missing callee explains them.
fn lacks_caller(reasons: &[Reason], sites: &[Site]) -> bool {
    reasons.iter().any(|reason| match reason.code.as_str() {
        "caller_missing" | "caller_apart" | "never_claimed" => true,
        "agent_late" | "agent_silent" | "out_of_reach" | "ambiguous_join" => {
            !sites.iter().any(|it| matches!(it.beyond, Beyond::MissingAt(_)))
        }
        _ => false,
    })
}

/// A file cannot show that an agent was silent, only that a host's spans are missing.
fn is_unreported(reason: &Reason) -> bool {
    reason.subject.is_some() && matches!(reason.code.as_str(), "agent_silent" | "callee_missing" | "caller_missing")
}

fn limit_addresses(site: &mut Site, addresses: &mut FxHashMap<Name, FxHashSet<Endpoint>>) {
    let Some(address) = site.address() else { return };
    let known = addresses.entry(site.service).or_default();
    if known.len() < ADDRESSES_MAX {
        known.insert(address);
    } else if !known.contains(&address) {
        site.beyond = if site.beyond == Beyond::MissingAt(address) { Beyond::Missing } else { Beyond::Nothing };
    }
}
