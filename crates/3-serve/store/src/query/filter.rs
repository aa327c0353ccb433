//! A filter's conditions as a query, so that one planner and one evaluator serve both.

use reqpath_records::Trace;
use reqpath_traceql::{Comparison, Expr, Field, Mode, Relation, Spans, Tree, Value};

use super::plan::Plan;
use crate::{Bounds, Filter};

fn named(field: Field, wanted: &Option<String>) -> Option<Expr> {
    wanted.clone().map(|wanted| field.is(wanted))
}

/// The span ran in an instance of this service with these labels, or names one as its callee.
fn passes_through<'a>(service: &Option<String>, labels: impl Iterator<Item = &'a (String, String)> + Clone) -> Expr {
    let member = |service_field, label: fn(String) -> Field| {
        let labels = labels.clone().map(|(key, value)| label(key.clone()).is(value.clone()));
        Expr::All(named(service_field, service).into_iter().chain(labels).collect())
    };
    Expr::Any(vec![member(Field::Service, Field::Label), member(Field::CalleeService, Field::CalleeLabel)])
}

/// The root, unless the condition holds for it or for a span below it.
fn nowhere(condition: Expr) -> Spans {
    let root = Spans::Filter(Expr::All(vec![Expr::is_root(), Expr::Not(condition.clone().into())]));
    let (relation, mode) = (Relation::Ancestor, Mode::Negated);
    Spans::Related { left: Spans::Filter(condition).into(), relation, mode, right: root.into() }
}

impl Filter {
    pub(crate) fn start_ns(&self) -> Bounds {
        Bounds::between(self.from_ns, self.until_ns)
    }

    pub(crate) fn plan(&self) -> Plan {
        Plan::new(self.as_query(), self.start_ns())
    }

    /// For a trace that no index has passed.
    pub fn holds(&self, trace: &Trace) -> bool {
        self.start_ns().holds(trace.root().start_ns) && self.as_query().matches(&Tree::new(trace))
    }

    /// All but its times.
    fn as_query(&self) -> Spans {
        let of_spans = self.of_spans().into_iter().chain([Expr::All(self.of_trace())]).map(Spans::Filter);
        let unwanted = self.without_label.as_ref().map(|unwanted| {
            let labels = self.labels.iter().filter(|(key, _)| *key != unwanted.0).chain([unwanted]);
            nowhere(passes_through(&self.service, labels))
        });
        Spans::All(of_spans.chain(unwanted).chain(self.query.clone()).collect())
    }

    fn of_trace(&self) -> Vec<Expr> {
        let lasts = |comparison, ns: Option<i64>| Some(Field::TraceDuration.compared(comparison, Value::Duration(ns?)));
        let conditions = [
            self.client.map(|client| Field::Client.is(client.to_canonical())),
            named(Field::FailureName, &self.failure_method),
            named(Field::FailureService, &self.failure_service),
            self.failed.map(|failed| Field::Failed.is(failed)),
            self.complete.map(|complete| Field::Complete.is(complete)),
            self.caused.map(|caused| Field::Detached.is(caused)),
            named(Field::RootName, &self.entry_method),
            named(Field::RootService, &self.entry_service),
            lasts(Comparison::AtLeast, self.duration_ns_min),
            lasts(Comparison::AtMost, self.duration_ns_max),
        ];
        conditions.into_iter().flatten().collect()
    }

    /// Each must hold for some span.
    fn of_spans(&self) -> Vec<Expr> {
        // With labels, the instances that have them stand for the service, which then need have no span.
        let service = match self.labels.is_empty() {
            true => named(Field::Service, &self.service),
            false => self.service.as_ref().and(self.method.as_ref()).map(|_| passes_through(&self.service, [].iter())),
        };
        let in_instance =
            |name: String| Expr::Any(vec![Field::Instance.is(name.clone()), Field::CalleeInstance.is(name)]);
        let through =
            || Expr::Any(vec![Expr::InTraces(self.relatives.clone()), passes_through(&None, self.through.iter())]);
        let conditions = [
            (!self.keys.is_empty()).then(|| Expr::HasKey(self.keys.clone())),
            self.instance.clone().map(in_instance),
            Some(Expr::All(named(Field::Name, &self.method).into_iter().chain(service).collect())),
            (!self.labels.is_empty()).then(|| passes_through(&self.service, self.labels.iter())),
            (!self.through.is_empty()).then(through),
        ];
        conditions.into_iter().flatten().collect()
    }
}
