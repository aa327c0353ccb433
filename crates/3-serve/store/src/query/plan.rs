//! How a query finds its traces: what the index must show, then what the row must, and last what the spans must.
//!
//! Each step only rules traces out. The last is left out where the first two decide.

use reqpath_records::{Fingerprint, Trace, TraceId};
use reqpath_traceql::{Comparison, Detail, Expr, Field, Mode, Spans, Status, Test, Tree, Value};

use super::row_check::RowCheck;
use crate::format::body::WantedMember;
use crate::format::index::{Field as Indexed, Term, Terms, hash_text};
use crate::{Bounds, TraceSummary};

pub(crate) struct Plan {
    pub(super) spans: Spans,
    pub(super) start_ns: Bounds,
    /// Those that tend to match fewest rows come first, since reading stops once none is left.
    pub(super) clauses: Vec<Clause>,
    pub(super) row: RowCheck,
    /// `None` if the index and the row decide.
    pub(super) detail: Option<Detail>,
    /// A row that also meets all of these is known to match, though others need their spans read.
    pub(super) proof: Option<Vec<Clause>>,
}

/// A trace must have one of these.
#[derive(Clone, Default)]
pub(super) struct Clause {
    /// In order, and apart.
    pub terms: Vec<Terms>,
    /// Labels have no index, but stand for the instances that have them.
    pub members: Vec<WantedMember>,
    pub keys: Vec<Fingerprint>,
    /// Sorted.
    pub traces: Vec<TraceId>,
    pub slow_spans: Vec<SlowSpan>,
    /// Its turn: low if few rows tend to pass, and high if it is dear to check.
    breadth: u8,
}

/// A span of one service that took at least so long. A trace's row has only its root's duration.
#[derive(Clone)]
pub(super) struct SlowSpan {
    /// It tests only the fields of a sort.
    pub sorts: Spans,
    pub least_ns: i64,
}

/// What a part of a query asks of a trace.
struct Needs {
    clauses: Vec<Clause>,
    checks: Vec<RowCheck>,
    /// What decides whether that part matches. `None` if only the spans can.
    decided_by: Option<Deciders>,
    /// If it is undecided: as [`Plan::proof`].
    proof: Option<Vec<Clause>>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Deciders {
    index: bool,
    row: bool,
}

impl Plan {
    pub fn new(spans: Spans, start_ns: Bounds) -> Self {
        let Needs { mut clauses, checks, decided_by, proof } = Needs::of(&spans);
        clauses.iter_mut().for_each(Clause::tidy);
        clauses.sort_by_key(|clause| clause.breadth);
        let detail = decided_by.is_none().then(|| spans.detail());
        Plan { spans, start_ns, clauses, row: RowCheck::All(checks), proof: detail.and(proof), detail }
    }

    /// Checks all but what only the index or the spans can tell.
    pub fn admits(&self, trace: &TraceSummary) -> bool {
        self.start_ns.holds(trace.start_ns) && self.row.passes(trace)
    }

    pub fn admits_spans(&self, trace: &Trace) -> bool {
        self.detail.is_none() || self.spans.matches(&Tree::new(trace))
    }

    pub fn wants_only_failed(&self) -> bool {
        self.row.rules_out(&Field::Failed, &Value::Bool(false))
            || [Field::FailureService, Field::FailureName].iter().any(|field| self.row.rules_out(field, &Value::Nil))
    }

    /// Every trace that matches has one of these, unless there are none.
    pub(super) fn keys(&self) -> &[Fingerprint] {
        let has_only_keys = |it: &&Clause| {
            it.terms.is_empty() && it.members.is_empty() && it.traces.is_empty() && it.slow_spans.is_empty()
        };
        self.clauses.iter().find(has_only_keys).map_or(&[], |clause| &clause.keys)
    }
}

impl Clause {
    pub fn of_terms(terms: impl IntoIterator<Item = Terms>, breadth: u8) -> Self {
        Clause { terms: terms.into_iter().collect(), breadth, ..Clause::default() }
    }

    fn of_outcomes(terms: impl IntoIterator<Item = Terms>) -> Self {
        Clause::of_terms(terms.into_iter().chain([Term::unindexed_outcome().alone()]), 1)
    }

    /// `None` if the test passes a code that has no term.
    fn of_codes(test: &Test) -> Option<Self> {
        let Test::Compare(comparison, value) = test else { return None };
        let code = value.as_whole()?.clamp(0, u16::MAX.into()) as u16;
        let (least, most) = match comparison {
            Comparison::Equal => (code, code),
            Comparison::Greater | Comparison::AtLeast => (code, u16::MAX),
            Comparison::Less | Comparison::AtMost | Comparison::Unequal => (0, u16::MAX),
        };
        let is_rare = !test.passes(&Term::USUAL_CODE.into());
        is_rare.then(|| Clause::of_outcomes([Term::code(least)..=Term::code(most)]))
    }

    fn or(mut self, other: Clause) -> Self {
        self.terms.extend(other.terms);
        self.members.extend(other.members);
        self.keys.extend(other.keys);
        self.traces.extend(other.traces);
        self.slow_spans.extend(other.slow_spans);
        Clause { breadth: self.breadth.max(other.breadth), ..self }
    }

    fn tidy(&mut self) {
        self.traces.sort_unstable();
        self.terms.sort_unstable_by_key(|terms| *terms.start());
        self.terms.dedup_by(|next, terms| {
            let overlaps = next.start() <= terms.end();
            if overlaps {
                *terms = *terms.start()..=*terms.end().max(next.end());
            }
            overlaps
        });
    }

    /// For a test of a row's field. It lets through more than the test does.
    fn of_row(field: &Field, test: &Test) -> Option<Self> {
        let Test::Compare(comparison, value) = test else { return None };
        let one = |field, number, breadth| Some(Clause::of_terms([Term::new(field, number).alone()], breadth));
        match (field, comparison, value) {
            (Field::Client, Comparison::Equal, Value::Text(text)) => {
                Some(Clause::of_terms([Term::client(text.parse().ok()?), Term::unknown_client()].map(Term::alone), 1))
            }
            (Field::FailureName, Comparison::Equal, Value::Text(it)) => one(Indexed::FailureMethod, hash_text(it), 2),
            (Field::FailureService, Comparison::Equal, Value::Text(it)) => {
                one(Indexed::FailureService, hash_text(it), 2)
            }
            (Field::Failed, Comparison::Equal, &Value::Bool(it)) => {
                one(Indexed::Failed, it.into(), if it { 3 } else { 7 })
            }
            (Field::Complete, Comparison::Equal, &Value::Bool(it)) => {
                one(Indexed::Complete, it.into(), if it { 7 } else { 3 })
            }
            (Field::RootName, Comparison::Equal, Value::Text(it)) => one(Indexed::EntryMethod, hash_text(it), 4),
            (Field::RootService, Comparison::Equal, Value::Text(it)) => one(Indexed::EntryService, hash_text(it), 6),
            (Field::TraceDuration, ..) => {
                let (least, most) = match (comparison, value.as_whole()?) {
                    (Comparison::Unequal, _) => return None,
                    (Comparison::Equal, ns) => (ns, ns),
                    (Comparison::Less | Comparison::AtMost, ns) => (0, ns),
                    (Comparison::Greater | Comparison::AtLeast, ns) => (ns, i64::MAX),
                };
                Some(Clause::of_terms([Term::duration(least)..=Term::duration(most)], 5))
            }
            _ => None,
        }
    }
}

impl Needs {
    const ANYTHING: Needs = Needs { clauses: Vec::new(), checks: Vec::new(), decided_by: None, proof: None };

    fn narrowed_by(clause: Clause) -> Self {
        Needs { clauses: vec![clause], ..Needs::ANYTHING }
    }

    /// The terms that are made from spans are trusted.
    fn indexed(terms: Terms, breadth: u8) -> Self {
        let decided_by = Some(Deciders { index: true, row: false });
        Needs { decided_by, ..Needs::narrowed_by(Clause::of_terms([terms], breadth)) }
    }

    fn undecided(self) -> Self {
        Needs { decided_by: None, proof: None, ..self }
    }

    fn all(parts: impl IntoIterator<Item = Needs>) -> Self {
        let none = Needs { decided_by: Some(Deciders::default()), proof: Some(Vec::new()), ..Needs::ANYTHING };
        parts.into_iter().fold(none, |mut all, part| {
            let proof = part.decided_by.map_or(part.proof, |_| Some(Vec::new()));
            all.proof = all.proof.zip(proof).map(|(proof, more)| [proof, more].concat());
            all.clauses.extend(part.clauses);
            all.checks.extend(part.checks);
            let both = all.decided_by.zip(part.decided_by);
            Needs { decided_by: both.map(|(a, b)| Deciders { index: a.index || b.index, row: a.row || b.row }), ..all }
        })
    }

    /// Of the clauses that can be made of one from each part, it keeps the first and the last.
    fn any(parts: impl IntoIterator<Item = Needs>) -> Self {
        let parts = Vec::from_iter(parts);
        let is_one_clause =
            |it: &Needs| it.decided_by == Some(Deciders { index: true, row: false }) && it.clauses.len() == 1;
        let index = parts.iter().all(is_one_clause);
        let row = parts.iter().all(|part| part.decided_by.is_some_and(|by| !by.index));
        let joined = |pick: fn(&[Clause]) -> Option<&Clause>| {
            parts.iter().try_fold(Clause::default(), |all, part| Some(all.or(pick(&part.clauses)?.clone())))
        };
        let first = joined(|clauses| clauses.iter().min_by_key(|clause| clause.breadth));
        let last = joined(|clauses| clauses.iter().max_by_key(|clause| clause.breadth));
        let clauses = first.into_iter().chain(last.filter(|_| parts.iter().any(|it| it.clauses.len() > 1))).collect();
        let check = RowCheck::Any(parts.into_iter().map(|part| RowCheck::All(part.checks)).collect());
        let decided_by = (index || row).then_some(Deciders { index, row });
        Needs { clauses, checks: vec![check], decided_by, proof: None }
    }

    fn of(spans: &Spans) -> Self {
        match spans {
            Spans::Filter(condition) => Needs::of_some_span(condition),
            Spans::All(parts) => Needs::all(parts.iter().map(Needs::of)),
            Spans::Any(parts) => Needs::any(parts.iter().map(Needs::of)),
            Spans::Related { mode: Mode::Negated, right, .. } => Needs::of(right).undecided(),
            Spans::Related { left, right, .. } => Needs::all([Needs::of(left), Needs::of(right)]).undecided(),
            Spans::Pipeline(stages) => {
                let filters = |stage: &Spans| !matches!(stage, Spans::By(_) | Spans::Coalesce | Spans::Select(_));
                let needs = Needs::all(stages.iter().filter(|stage| filters(stage)).map(Needs::of));
                // A later stage sees only some of the spans.
                if stages.iter().skip(1).any(filters) { needs.undecided() } else { needs }
            }
            Spans::Having(..) | Spans::By(_) | Spans::Coalesce | Spans::Select(_) => Needs::ANYTHING,
        }
    }

    fn of_some_span(condition: &Expr) -> Self {
        let mut conjuncts = condition.conjuncts();
        let is_root = conjuncts.extract_if(.., |it| it.asks_for_root()).count() > 0;
        let (mut of_trace, mut of_span) = (Vec::new(), Vec::new());
        for conjunct in conjuncts {
            match RowCheck::of(conjunct, is_root) {
                Some(check) => of_trace.push(Needs::of_row(check)),
                None => of_span.push(conjunct),
            }
        }
        let of_span = Needs::of_one_span(of_span);
        // The index does not tell which span has a term.
        let is_vague = is_root && of_span.decided_by != Some(Deciders::default());
        Needs::all(of_trace.into_iter().chain([if is_vague { of_span.undecided() } else { of_span }]))
    }

    fn of_row(check: RowCheck) -> Self {
        let clauses = match &check {
            RowCheck::Test(field, test) => Clause::of_row(field, test).into_iter().collect(),
            RowCheck::All(parts) => Needs::all(parts.iter().cloned().map(Needs::of_row)).clauses,
            RowCheck::Any(parts) => Needs::any(parts.iter().cloned().map(Needs::of_row)).clauses,
            _ => Vec::new(),
        };
        Needs { clauses, checks: vec![check], decided_by: Some(Deciders { index: false, row: true }), proof: None }
    }

    /// One span must meet all of these.
    fn of_one_span(mut conjuncts: Vec<&Expr>) -> Self {
        let member = |service: Field, label: fn(&Field) -> Option<&String>| {
            let equalities = || conjuncts.iter().filter_map(|it| equality(it));
            let labels = equalities().filter_map(|(field, value)| Some((label(field)?.clone(), value.to_owned())));
            let service = equalities().find(|it| *it.0 == service).map(|it| it.1.to_owned());
            let member = WantedMember { service, labels: labels.collect() };
            let clause = |member| Needs::narrowed_by(Clause { members: vec![member], breadth: 8, ..Clause::default() });
            (!member.labels.is_empty()).then(|| clause(member))
        };
        let members = [
            member(Field::Service, |field| if let Field::Label(key) = field { Some(key) } else { None }),
            member(Field::CalleeService, |field| if let Field::CalleeLabel(key) = field { Some(key) } else { None }),
        ];
        let narrower = Needs::of_service(&conjuncts);
        let mut take = |field: Field| {
            let place = conjuncts.iter().position(|it| equality(it).is_some_and(|it| *it.0 == field))?;
            equality(conjuncts.remove(place)).map(|(_, text)| hash_text(text))
        };
        let operation = match (take(Field::Service), take(Field::Name)) {
            (Some(service), Some(name)) => {
                Some(Needs::indexed(Term::qualified(Indexed::Method, name, service).alone(), 4))
            }
            (None, Some(name)) => Some(Needs::indexed(Term::however_qualified(Indexed::Method, name), 4)),
            (service, None) => service.map(|it| Needs::indexed(Term::new(Indexed::Service, it).alone(), 5)),
        };
        let others = conjuncts.into_iter().map(Needs::of_conjunct);
        let parts = Vec::from_iter(operation.into_iter().chain(members.into_iter().flatten()).chain(others));
        let mut needs = if parts.len() > 1 { Needs::all(parts).undecided() } else { Needs::all(parts) };
        if let Some(Needs { clauses, proof, .. }) = narrower {
            needs.clauses.extend(clauses);
            needs.proof = proof;
        }
        needs
    }

    /// If one span of a named service must be an error, which the index has, or slow, which timings tell.
    fn of_service(conjuncts: &[&Expr]) -> Option<Self> {
        let service = conjuncts.iter().filter_map(|it| equality(it)).find(|it| *it.0 == Field::Service)?.1;
        let (service, least_ns) = (hash_text(service), conjuncts.iter().find_map(|it| least_duration_ns(it)));
        if !conjuncts.contains(&&Field::Status.is(Status::Error)) {
            let of_sort = conjuncts.iter().filter(|it| it.fields().into_iter().all(Field::is_of_sort));
            let sorts = Spans::Filter(Expr::All(of_sort.map(|&it| it.clone()).collect()));
            let slow_spans = vec![SlowSpan { sorts, least_ns: least_ns? }];
            return Some(Needs::narrowed_by(Clause { slow_spans, breadth: 9, ..Clause::default() }));
        }
        let (least, most) = (Term::error(service, least_ns), Term::error(service, Some(i64::MAX)));
        let sure = Clause::of_terms([if least_ns.is_some() { least.next() } else { least }..=most.next()], 0);
        let asks_no_more = conjuncts.len() == 2 + usize::from(least_ns.is_some());
        Some(Needs {
            proof: asks_no_more.then(|| vec![sure]),
            ..Needs::narrowed_by(Clause::of_outcomes([least..=most]))
        })
    }

    fn of_conjunct(conjunct: &Expr) -> Self {
        let checked = |check| Needs { checks: vec![check], ..Needs::ANYTHING };
        match (conjunct, equality(conjunct)) {
            (_, Some((Field::Instance, name))) => {
                Needs::indexed(Term::new(Indexed::Instance, hash_text(name)).alone(), 1)
            }
            (_, Some((Field::CalleeInstance, name))) => {
                Needs::indexed(Term::new(Indexed::Callee, hash_text(name)).alone(), 1)
            }
            (Expr::Any(parts), _) => Needs::any(parts.iter().map(Needs::of_some_span)),
            (Expr::HasKey(keys), _) => Needs::narrowed_by(Clause { keys: keys.clone(), ..Clause::default() }),
            (Expr::InTraces(ids), _) => {
                Needs::narrowed_by(Clause { traces: ids.clone(), breadth: 8, ..Clause::default() })
            }
            (Expr::Test(Field::Status, Test::Compare(Comparison::Equal, Value::Status(Status::Error))), _)
            | (Expr::Test(Field::ErrorType, Test::Compare(..) | Test::Matches(..) | Test::Exists(true)), _) => {
                checked(RowCheck::HasError)
            }
            _ if let Some(least_ns) = least_duration_ns(conjunct) => checked(RowCheck::MayHoldSpanOf(least_ns)),
            (Expr::Test(Field::HttpCode | Field::OtherCode, test), _) => {
                Clause::of_codes(test).map_or(Needs::ANYTHING, Needs::narrowed_by)
            }
            // A clause with nothing in it, which no row meets.
            (Expr::Test(Field::Absent(_), test), _) if !test.passes(&Value::Nil) => {
                Needs::narrowed_by(Clause::default())
            }
            _ => Needs::ANYTHING,
        }
    }
}

fn least_duration_ns(condition: &Expr) -> Option<i64> {
    match condition {
        Expr::Test(Field::Duration, Test::Compare(Comparison::Greater | Comparison::AtLeast, least)) => {
            least.as_whole()
        }
        _ => None,
    }
}

pub(super) fn equality(condition: &Expr) -> Option<(&Field, &str)> {
    match condition {
        Expr::Test(field, Test::Compare(Comparison::Equal, Value::Text(text))) => Some((field, text)),
        _ => None,
    }
}
