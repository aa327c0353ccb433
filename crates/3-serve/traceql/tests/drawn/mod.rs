//! Queries drawn at random, each with a plain evaluation that shares no code with the engine. The store's and the
//! cluster's tests use them too. Their names are those of the store's made-up traffic.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use reqpath_records::{Exchange, Kind, PlacedSpan, Protocol, Trace};
use reqpath_traceql::{Series, Steps};

type Holds = Box<dyn Fn(&Trace, usize) -> bool + Send + Sync>;
type Picks = Box<dyn Fn(&Trace) -> BTreeSet<usize> + Send + Sync>;
type Read<T> = fn(&Trace, usize) -> Option<T>;

fn duration(placed: &PlacedSpan) -> Option<i64> {
    Some(placed.end_ns? - placed.start_ns)
}

fn is_http(placed: &PlacedSpan) -> bool {
    placed.span.facts.protocol != Some(Protocol::Redis)
}

fn children(trace: &Trace, at: usize) -> impl Iterator<Item = usize> {
    (0..trace.spans.len()).filter(move |&child| trace.spans[child].parent == Some(at as u32))
}

fn kind(trace: &Trace, at: usize) -> Option<String> {
    let span = &trace.spans[at].span;
    let kind = match (span.kind, span.facts.exchange) {
        (_, Some(Exchange::Process)) => "consumer",
        (Kind::Client, Some(Exchange::Send)) => "producer",
        (Kind::Client, _) => "client",
        (Kind::Server, _) => "server",
    };
    Some(kind.into())
}

/// Each with the values that it is asked for.
const TEXTS: [(&str, Read<String>, &[&str]); 10] = [
    (
        "resource.service.name",
        |it, at| Some(it.spans[at].span.instance.service().to_string()),
        &["s0", "s1", "s4", "s9"],
    ),
    (".service.name", |it, at| Some(it.spans[at].span.instance.service().to_string()), &["s2", "s3", "s5"]),
    ("name", |it, at| Some(it.spans[at].span.method.to_string()), &["GET /m0", "GET /m1", "GET /m2"]),
    ("rootName", |it, _| Some(it.spans[0].span.method.to_string()), &["GET /m0", "GET /m1"]),
    ("trace:rootService", |it, _| Some(it.spans[0].span.instance.service().to_string()), &["s0", "s2"]),
    ("resource.host.name", |it, at| Some(it.spans[at].span.instance.host().to_string()), &["h0", "h2"]),
    ("resource.service.version", |it, at| Some(it.spans[at].span.facts.labels?.get("version")?.into()), &["1", "2"]),
    (".reqpath.instance", |it, at| Some(it.spans[at].span.instance.name().to_string()), &["s1-1", "s4-0"]),
    (
        "trace:failureService",
        |it, _| Some(it.spans[it.first_failure?.span as usize].span.instance.service().to_string()),
        &["s1"],
    ),
    (
        "span.http.route",
        |it, at| {
            Some(&it.spans[at])
                .filter(|it| is_http(it) && it.span.kind == Kind::Server)
                .map(|it| it.span.method.as_str()[4..].into())
        },
        &["/m0", "/m2"],
    ),
];
const NUMBERS: [(&str, Read<i64>, &[i64], &str); 7] = [
    ("duration", |it, at| duration(&it.spans[at]), &[5_000, 2_000_000, 300_000_000], "ns"),
    ("trace:duration", |it, _| duration(&it.spans[0]), &[200_000, 100_000_000], "ns"),
    (
        "span.http.response.status_code",
        |it, at| Some(&it.spans[at]).filter(|it| is_http(it) && it.span.status > 0).map(|it| it.span.status.into()),
        &[200, 500],
        "",
    ),
    (
        "span.reqpath.response_bytes",
        |it, at| Some(it.spans[at].span.resp_bytes.into()).filter(|&it| it > 0),
        &[3_000],
        "",
    ),
    ("span.network.peer.port", |it, at| Some(it.spans[at].span.peer.port.into()), &[443, 30_000], ""),
    ("span:childCount", |it, at| Some(children(it, at).count() as i64), &[0, 1, 3], ""),
    ("trace:spans", |it, _| Some(it.spans.len() as i64), &[1, 12], ""),
];
const FLAGS: [(&str, Read<bool>); 9] = [
    ("status = error", |it, at| Some(it.spans[at].span.error == Some(true))),
    ("status != error", |it, at| Some(it.spans[at].span.error != Some(true))),
    ("nestedSetParent < 0", |_, at| Some(at == 0)),
    ("kind = server", |it, at| Some(kind(it, at)? == "server")),
    ("kind = producer", |it, at| Some(kind(it, at)? == "producer")),
    ("trace:failed", |it, _| Some(it.first_failure.is_some())),
    ("trace:complete = false", |it, _| Some(!it.reasons.is_empty())),
    ("span.no.such.thing = 1", |_, _| Some(false)),
    ("true", |_, _| Some(true)),
];

/// Gives the traffic protocols and messages: most by method, and a few that differ from their operation's others.
pub fn vary(trace: &mut Trace) {
    for PlacedSpan { span, .. } in &mut trace.spans {
        let is_odd = span.instance.service().as_str() == "s4" && span.id.0.is_multiple_of(5);
        span.facts.protocol = match span.method.as_str() {
            _ if is_odd => Some(Protocol::Redis),
            "GET /m0" => None,
            _ => Some(Protocol::Http2),
        };
        span.facts.exchange =
            (span.method.as_str() == "GET /m2" && span.kind == Kind::Client).then_some(Exchange::Send);
    }
}

fn compare<T: PartialOrd>(operator: &str, left: Option<T>, right: T) -> bool {
    left.is_some_and(|left| match operator {
        "=" => left == right,
        "!=" => left != right,
        "<" => left < right,
        ">=" => left >= right,
        _ => left > right,
    })
}

fn condition(random: &mut SmallRng, depth: u32) -> (String, Holds) {
    match random.random_range(0..if depth == 0 { 7 } else { 12 }) {
        0..3 => {
            let &(name, read, values) = TEXTS.choose(random).unwrap();
            let (value, other) = (*values.choose(random).unwrap(), values[0]);
            match *["=", "=", "=", "=", "!=", ">", "=~", "!~", "nil"].choose(random).unwrap() {
                "nil" => (format!("{name} = nil"), Box::new(move |it, at| read(it, at).is_none())),
                operator @ ("=~" | "!~") => (
                    format!("{name} {operator} `{value}|{other}|s`"),
                    Box::new(move |it, at| {
                        read(it, at).is_some_and(|it| (it == value || it == other) == (operator == "=~"))
                    }),
                ),
                operator => (
                    format!("{name} {operator} \"{value}\""),
                    Box::new(move |it, at| compare(operator, read(it, at), value.into())),
                ),
            }
        }
        3..5 => {
            let &(name, read, values, unit) = NUMBERS.choose(random).unwrap();
            let (value, operator) =
                (*values.choose(random).unwrap(), *["=", "!=", "<", ">=", ">"].choose(random).unwrap());
            (format!("{name}{operator}{value}{unit}"), Box::new(move |it, at| compare(operator, read(it, at), value)))
        }
        5..7 => {
            let &(text, read) = FLAGS.choose(random).unwrap();
            (text.into(), Box::new(move |it, at| read(it, at) == Some(true)))
        }
        7 => {
            let (text, holds) = condition(random, depth - 1);
            (format!("!({text})"), Box::new(move |it, at| !holds(it, at)))
        }
        choice => {
            let ((left, a), (right, b)) = (condition(random, depth - 1), condition(random, depth - 1));
            match choice {
                8 => (format!("({left} || {right})"), Box::new(move |it, at| a(it, at) || b(it, at))),
                _ => (format!("({left} && {right})"), Box::new(move |it, at| a(it, at) && b(it, at))),
            }
        }
    }
}

/// Whether `left OPERATOR right` holds for two spans.
fn is_related(trace: &Trace, operator: &str, left: usize, right: usize) -> bool {
    let parent = |at: usize| trace.spans[at].parent.map(|parent| parent as usize);
    let is_above = |above, below| std::iter::successors(parent(below), |&at| parent(at)).any(|at| at == above);
    match operator {
        ">" => parent(right) == Some(left),
        "<" => parent(left) == Some(right),
        ">>" => is_above(left, right),
        "<<" => is_above(right, left),
        _ => left != right && parent(left) == parent(right),
    }
}

fn filter(random: &mut SmallRng) -> (String, Picks) {
    let (text, holds) = condition(random, 2);
    let is_of_root = random.random_ratio(1, 6);
    let picks =
        move |it: &Trace| (0..if is_of_root { 1 } else { it.spans.len() }).filter(|&at| holds(it, at)).collect();
    (format!("{{ {}{text} }}", if is_of_root { "nestedSetParent<0 && " } else { "" }), Box::new(picks))
}

fn spans(random: &mut SmallRng, depth: u32) -> (String, Picks) {
    if depth == 0 || random.random_ratio(2, 5) {
        return filter(random);
    }
    let ((left, a), (right, b)) = (spans(random, depth - 1), spans(random, depth - 1));
    match random.random_range(0..8) {
        0 => (format!("({left} || {right})"), Box::new(move |it| &a(it) | &b(it))),
        1 => {
            let both = move |it: &Trace| {
                Some([a(it), b(it)]).filter(|it| it.iter().all(|it| !it.is_empty())).map(|[a, b]| &a | &b)
            };
            (format!("({left} && {right})"), Box::new(move |it| both(it).unwrap_or_default()))
        }
        2 => (
            format!("({left} | count() > 2)"),
            Box::new(move |it| Some(a(it)).filter(|it| it.len() > 2).unwrap_or_default()),
        ),
        3 => {
            let picks = move |it: &Trace| {
                let (all, name) = (a(it), |at: usize| it.spans[at].span.method);
                let longest =
                    |at| all.iter().filter(|&&other| name(other) == name(at)).map(|&at| duration(&it.spans[at])).max();
                all.iter().copied().filter(|&at| longest(at).flatten() >= Some(1_000_000)).collect()
            };
            (format!("({left} | by(name) | max(duration) >= 1ms | coalesce())"), Box::new(picks))
        }
        4 => {
            let (right, b) = filter(random);
            (format!("({left} | select(.pod) | {right})"), Box::new(move |it| &a(it) & &b(it)))
        }
        _ => {
            let (mode, operator) =
                (*["", "", "!", "&"].choose(random).unwrap(), *[">", "<", ">>", "<<", "~"].choose(random).unwrap());
            let picks = move |it: &Trace| {
                let (left, right) = (a(it), b(it));
                let pairs = left.iter().flat_map(|&left| right.iter().map(move |&right| (left, right)));
                let (lefts, rights): (BTreeSet<_>, _) =
                    pairs.filter(|pair| is_related(it, operator, pair.0, pair.1)).unzip();
                match mode {
                    "" => rights,
                    "!" => &right - &rights,
                    _ => &lefts | &rights,
                }
            };
            (format!("({left} {mode}{operator} {right})"), Box::new(picks))
        }
    }
}

pub struct Drawn {
    pub search: String,
    /// The indexes of the spans that match.
    pub picks: Picks,
    /// The search with a function after it.
    pub metric: String,
    function: &'static str,
    by: Vec<Read<String>>,
}

impl Drawn {
    pub fn new(random: &mut SmallRng) -> Self {
        let (search, picks) = spans(random, 2);
        let functions = [
            "rate",
            "count_over_time",
            "min_over_time",
            "max_over_time",
            "avg_over_time",
            "sum_over_time",
            "quantile_over_time",
        ];
        let function = *functions.choose(random).unwrap();
        let arguments = match function {
            "rate" | "count_over_time" => "",
            "quantile_over_time" => "duration, .9",
            _ => "duration",
        };
        let fields = Vec::from_iter(TEXTS.iter().map(|it| (it.0, it.1)).chain([("kind", kind as Read<String>)]));
        let (names, by): (Vec<_>, _) = (0..random.random_range(0..3)).map(|_| *fields.choose(random).unwrap()).unzip();
        let grouping = if names.is_empty() { String::new() } else { format!("by ({})", names.join(", ")) };
        Drawn { metric: format!("{search} | {function}({arguments}) {grouping}"), search, picks, function, by }
    }

    /// In seconds. With the error that is allowed, as a share.
    fn fold(&self, mut values: Vec<f64>, seconds: f64) -> (Option<f64>, f64) {
        values.sort_by(f64::total_cmp);
        let (count, sum) = (values.len() as f64, values.iter().sum::<f64>());
        let value = match self.function {
            "rate" => Some(count / seconds),
            "count_over_time" => Some(count),
            _ if values.is_empty() => None,
            "min_over_time" => values.first().copied(),
            "max_over_time" => values.last().copied(),
            "avg_over_time" => Some(sum / count),
            "sum_over_time" => Some(sum),
            _ => return (Some(values[(0.9 * count).ceil() as usize - 1]), 1.0 / 32.0),
        };
        (value, 1e-9)
    }

    #[track_caller]
    pub fn check_series(&self, traces: &[Trace], steps: Steps, series: &[Series]) {
        let mut groups = BTreeMap::<Vec<String>, Vec<(i64, f64)>>::new();
        for (trace, at) in traces.iter().flat_map(|trace| (self.picks)(trace).into_iter().map(move |at| (trace, at))) {
            let (placed, only_counts) = (&trace.spans[at], matches!(self.function, "rate" | "count_over_time"));
            if (steps.from_ns..steps.until_ns).contains(&placed.start_ns) && (only_counts || placed.end_ns.is_some()) {
                let labels = self.by.iter().map(|read| read(trace, at).unwrap_or("nil".into())).collect();
                groups.entry(labels).or_default().push((placed.start_ns, duration(placed).unwrap_or(0) as f64 / 1e9));
            }
        }
        assert_eq!(series.len(), groups.len(), "{}", self.metric);
        for series in series {
            let labels = Vec::from_iter(series.labels.iter().take(self.by.len()).map(|label| label.1.to_string()));
            let spans = groups.remove(&labels).unwrap_or_else(|| panic!("{}: no spans have {labels:?}", self.metric));
            let starts_ns = (steps.from_ns..steps.until_ns).step_by(steps.step_ns as usize);
            let times_ns = starts_ns.map(|from_ns| from_ns..steps.until_ns.min(from_ns + steps.step_ns));
            let times_ns = Vec::from_iter(times_ns.chain(std::iter::once(steps.from_ns..steps.until_ns)));
            assert_eq!(times_ns.len(), series.values.len() + 1);
            for (times_ns, &given) in times_ns.into_iter().zip(series.values.iter().chain([&series.overall])) {
                let values = spans.iter().filter(|span| times_ns.contains(&span.0)).map(|span| span.1).collect();
                let (expected, error) = self.fold(values, (times_ns.end - times_ns.start) as f64 / 1e9);
                let is_close = given.zip(expected).is_some_and(|(given, it)| (given - it).abs() <= it * error);
                assert!(given == expected || is_close, "{}: {labels:?} has {given:?}, not {expected:?}", self.metric);
            }
            for example in &series.examples {
                let trace = traces.iter().find(|trace| trace.id == example.trace).unwrap();
                assert!((self.picks)(trace).iter().any(|&at| trace.spans[at].start_ns == example.start_ns));
            }
        }
    }
}
