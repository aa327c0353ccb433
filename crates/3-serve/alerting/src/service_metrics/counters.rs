//! The counters, and the bounds on their number.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use reqpath_api::Problem;
use reqpath_blame::{Directory, Party};
use reqpath_catalog::Counted;
use reqpath_platform::tagged;
use reqpath_records::Kind;
use reqpath_records::status::Ledger;
use reqpath_store::figures::Listener;
use reqpath_store::{Spread, Spreads};
use serde::{Deserialize, Serialize};

use super::listeners::Sighting;
use crate::service_labels::Labels;

/// Past these, a service's further operations or callees are counted as one. Past half as many again, so are services.
const OPERATIONS_MAX: usize = 6_000;
const EDGES_MAX: usize = 4_000;
const OTHER: &str = "(other)";
/// As in Grafana's graph.
const USER: &str = "user";
const FORGOTTEN_AFTER_S: i64 = 6 * 3600;

/// Buckets end at powers of two microseconds, where the roll-ups' do: from 2 ms to 16.8 s.
pub(super) const FIRST_BOUND_LOG2_US: usize = 11;
pub(super) const BOUNDS: usize = 14;

/// The catalog keeps them, so a new field needs a default.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Counters {
    /// By service and name, and whether they are calls.
    pub operations: BTreeMap<Key, Series>,
    /// By client and server, and whether either has no agent.
    pub edges: BTreeMap<Key, Series>,
    /// Those that each service's instances share and keep.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub labels: BTreeMap<String, Labels>,
    /// The commits that were passed over, since their segments could not be read.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub owed: Vec<std::ops::Range<u64>>,
    /// The listeners that are still called, and no longer seen.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missed: Vec<(Listener, Sighting)>,
    /// The cluster's, as of the last count. And as of the backup that it was last restored from.
    #[serde(default)]
    pub ledger: Ledger,
    #[serde(default)]
    pub inherited_ledger: Ledger,
}

pub(super) type Key = (String, String, bool);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Series {
    pub count: u64,
    pub failed: u64,
    sum_us: u64,
    buckets: [u64; BOUNDS + 1],
    /// Of an edge whose server has been timed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    served: Option<Histogram>,
    seen_s: i64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Histogram {
    pub sum_us: u64,
    /// Of the spans that ended. The last is for those beyond every bound.
    pub buckets: [u64; BOUNDS + 1],
}

impl Histogram {
    fn with(mut self, spread: &Spread) -> Self {
        spread.doublings().for_each(|(doubling, count)| self.buckets[bucket_of(doubling)] += count);
        Histogram { sum_us: self.sum_us.saturating_add(spread.sum_us()), ..self }
    }
}

impl Series {
    pub fn durations(&self) -> Histogram {
        Histogram { sum_us: self.sum_us, buckets: self.buckets }
    }

    /// A server that no agent has timed has its client's times.
    pub fn served(&self) -> Histogram {
        self.served.unwrap_or(self.durations())
    }
}

/// For a duration of at least 2ⁿ microseconds, and less than twice that.
pub(super) fn bucket_of(doubling: usize) -> usize {
    (doubling + 1).saturating_sub(FIRST_BOUND_LOG2_US).min(BOUNDS)
}

impl Counters {
    /// Prometheus takes a counter that falls to have started at zero, and would count all of a backup's again.
    /// The series stay, since the alerts need those of a service that is down.
    pub fn of(counted: &Counted) -> Result<Self, Problem> {
        let mut counters = Counters::decode(&counted.counters)?;
        if counted.is_inherited {
            counters.inherited_ledger = counters.ledger.clone();
            for series in counters.operations.values_mut().chain(counters.edges.values_mut()) {
                let served = series.served.map(|_| Histogram::default());
                *series = Series { served, seen_s: series.seen_s, ..Series::default() };
            }
        }
        Ok(counters)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Problem> {
        if bytes.is_empty() { Ok(Counters::default()) } else { tagged::decode(bytes).map_err(Problem::unavailable) }
    }

    pub fn encode(&self) -> Vec<u8> {
        tagged::encode_compressed(self)
    }

    pub fn last_added_s(&self) -> Option<i64> {
        self.operations.values().map(|series| series.seen_s).max()
    }

    pub fn add(&mut self, spreads: &Spreads, directory: &Directory, now_s: i64) {
        let operations = spreads.by(|site| Some((site.service, site.method, site.kind == Kind::Client)));
        let operations = operations.into_iter().map(|((service, method, is_call), steps)| {
            ((service.to_string(), method.to_string(), is_call), Spread::sum(&steps), None)
        });
        add_all(&mut self.operations, operations.collect(), |_| OPERATIONS_MAX, now_s);

        let calls = spreads.by(|site| (site.kind == Kind::Client).then(|| (site.service, directory.party(site))));
        let calls = calls.into_iter().map(|((client, server), steps)| {
            let name = if let Party::CalleeOf(_) = server { OTHER.into() } else { server.to_string() };
            let served = server.service().and_then(|server| spreads.served.get(&[client, server]));
            ((client.to_string(), name, server.service().is_none()), Spread::sum(&steps), served)
        });
        let entries = spreads.entries.iter();
        let entries =
            entries.map(|(entry, spread)| ((USER.into(), entry.service.to_string(), true), spread.clone(), None));
        // A crawler's endless addresses must leave room for services.
        let room =
            |(client, _, is_virtual): &Key| if *is_virtual && client != USER { EDGES_MAX / 2 } else { EDGES_MAX };
        add_all(&mut self.edges, calls.chain(entries).collect(), room, now_s);
    }
}

/// With the server's side, if it is an edge.
type Increase<'a> = (Key, Spread, Option<&'a Spread>);

fn add_all(all: &mut BTreeMap<Key, Series>, mut more: Vec<Increase>, room: fn(&Key) -> usize, now_s: i64) {
    all.retain(|_, series| now_s - series.seen_s < FORGOTTEN_AFTER_S);
    more.sort_by_cached_key(|(_, spread, _)| Reverse(spread.load().count));
    for (mut key, spread, served) in more {
        let room = room(&key);
        if all.len() >= room && !all.contains_key(&key) {
            key.1 = OTHER.into();
        }
        if all.len() >= room + room / 2 && !all.contains_key(&key) {
            key.0 = OTHER.into();
        }
        let (series, load) = (all.entry(key).or_default(), spread.load());
        (series.count, series.failed, series.seen_s) = (series.count + load.count, series.failed + load.failed, now_s);
        series.served = served.map(|served| series.served().with(served)).or(series.served);
        Histogram { sum_us: series.sum_us, buckets: series.buckets } = series.durations().with(&spread);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_edges_server_seconds_are_the_servers() {
        use reqpath_records::{Instance, MILLISECOND_NS, PlacedSpan, Span, SpanId, Trace, TraceId};
        use reqpath_store::{MemoryTraces, RollupQuery, Traces};
        let placed = |(index, (service, kind, ms)): (u32, (&str, Kind, i64))| {
            let span =
                Span::new(SpanId(index.into()), Instance::named("host", service, service), kind, "GET /".into(), 0);
            let (parent, end_ns) = (index.checked_sub(1), Some(ms * MILLISECOND_NS));
            let (start_ns, inference, unobserved_beyond, callee) = Default::default();
            PlacedSpan { span: Span { end_ns, ..span }, parent, start_ns, end_ns, inference, unobserved_beyond, callee }
        };
        let spans = [("web", Kind::Server, 90), ("web", Kind::Client, 80), ("cart", Kind::Server, 5)];
        let (id, spans) = (TraceId(1), (0..).zip(spans).map(placed).collect());
        let (sealed_ns, confidence, reasons, notes, caused_by, first_failure) = Default::default();
        let stored = MemoryTraces::new([Trace {
            id,
            sealed_ns,
            confidence,
            doubt: None,
            reasons,
            notes,
            caused_by,
            first_failure,
            spans,
        }]);
        let rollup = stored.rollup(&RollupQuery { until_ns: 1, operations: true, ..RollupQuery::default() }).await;
        let mut counters = Counters::default();
        counters.add(&rollup.unwrap().spreads, &Directory::default(), 0);
        let edge = &Counters::decode(&counters.encode()).unwrap().edges[&("web".into(), "cart".into(), false)];
        assert_eq!(edge.served().sum_us, 5_000, "the network's time is in it");
        assert_eq!(edge.durations().sum_us, 80_000);
    }

    #[test]
    fn a_restore_keeps_every_series_and_starts_it_at_zero() {
        let series = || {
            let (sum_us, buckets) = (900, [2; BOUNDS + 1]);
            let served = Some(Histogram { sum_us, buckets });
            let series = Series { count: 30, failed: 3, sum_us, buckets, served, seen_s: 5 };
            BTreeMap::from([(("web".into(), "cart".into(), false), series)])
        };
        let counters = Counters { operations: series(), edges: series(), ..Counters::default() };
        let mut state = reqpath_catalog::State::default();
        state.alerting.counted.counters = counters.encode().into();
        let samples = |counted: &Counted| {
            let page = super::super::exposition::write(&Counters::of(counted).unwrap(), &[], None, 0);
            let samples = page.lines().filter_map(|line| line.rsplit_once("} "));
            samples.map(|(name, value)| (name.to_owned(), value == "0")).unzip::<_, _, Vec<_>, Vec<_>>()
        };
        let (names, are_zero) = samples(&state.alerting.counted);
        assert!(!are_zero.contains(&true));
        state.begin_restore(1, Vec::new());
        assert_eq!(samples(&state.alerting.counted), (names, vec![true; are_zero.len()]));
    }

    #[test]
    fn the_ledgers_counters_show_no_increase_at_a_restore() {
        let ledger = |stored, dropped| Ledger {
            captured: stored + dropped,
            stored,
            dropped,
            dropped_by_reason: [("spool_full".into(), dropped)].into(),
            ..Ledger::default()
        };
        let mut state = reqpath_catalog::State::default();
        state.alerting.counted.counters = Counters { ledger: ledger(20, 2), ..Counters::default() }.encode().into();
        let shown = |counted: &Counted, now: Ledger| now.since(&Counters::of(counted).unwrap().inherited_ledger);
        assert_eq!(shown(&state.alerting.counted, ledger(30, 2)), ledger(30, 2));
        state.begin_restore(1, Vec::new());
        assert_eq!(shown(&state.alerting.counted, ledger(20, 2)), ledger(0, 0), "the backup's spans are counted again");
        let counters = Counters { ledger: ledger(25, 3), ..Counters::of(&state.alerting.counted).unwrap() };
        assert_eq!(
            shown(&Counted { counters: counters.encode().into(), ..Counted::default() }, ledger(27, 3)),
            ledger(7, 1)
        );
    }

    #[test]
    fn series_are_bounded_and_idle_ones_make_room() {
        let keys =
            |count: usize| Vec::from_iter((0..count).map(|it| (format!("s{}", it / 2), format!("m{it}"), false)));
        let of = |keys: Vec<Key>| keys.into_iter().map(|key| (key, Spread::default(), None)).collect();
        let mut all = BTreeMap::new();
        add_all(&mut all, of(keys(100)), |_| 4, 0);
        let names = Vec::from_iter(all.keys().map(|(service, name, _)| format!("{service} {name}")));
        assert_eq!(names, ["(other) (other)", "s0 m0", "s0 m1", "s1 m2", "s1 m3", "s2 (other)", "s3 (other)"]);
        add_all(&mut all, of(keys(100).split_off(99)), |_| 4, FORGOTTEN_AFTER_S);
        assert_eq!(Vec::from_iter(all.into_keys()), keys(100).split_off(99));
    }
}
