//! A workload's call graph with every name resolved, shared by all cells.

use std::ops::Range;

use rand::Rng as _;
use reqpath_records::NAME_BYTES_MAX;

use crate::Rng;
use crate::bounded::{Between, LogNormal, Repeats, Share};
use crate::schema::{self, File, Reference, Value, Workers};

/// These keep a cell's memory and the work of one step bounded.
const CALLS_PER_REQUEST_MAX: f64 = 100_000.0;
const INSTANCES_PER_CELL_MAX: u32 = 5000;
const LOOP_TIMES_MAX: u32 = 100_000;
const WIDTH_MAX: u32 = 1000;
const DEPTH_MAX: usize = 500;
/// Leaves room for a domain's name and a replica's number.
const NAME_PART_BYTES_MAX: usize = NAME_BYTES_MAX / 4;

pub struct Flaw {
    pub place: Option<Range<usize>>,
    pub cause: String,
}

fn flaw(at: &Reference, cause: impl Into<String>) -> Flaw {
    Flaw { place: Some(at.span()), cause: cause.into() }
}

#[derive(Debug, Default)]
pub struct Plans {
    pub endpoints: Vec<EndpointPlan>,
    /// For each service, any of its endpoints.
    pub services: Vec<Target>,
    /// For each service, the target of each of its timers.
    pub timers: Vec<Vec<Target>>,
    /// For each service, the earlier one whose hosts it shares.
    pub hosts_of: Vec<Option<usize>>,
}

#[derive(Debug)]
pub struct EndpointPlan {
    pub steps: Vec<StepPlan>,
    pub error_chance: Share,
    pub req_bytes: Between,
    pub resp_bytes: Between,
    pub method: Reference,
}

#[derive(Debug)]
pub struct StepPlan {
    pub wait_ms: Option<LogNormal>,
    pub targets: Vec<Target>,
    pub chance: Option<Share>,
    pub times: Repeats,
    pub width: Repeats,
    pub policy: Policy,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Policy {
    pub timeout_ms: Option<f64>,
    pub retries: u32,
    pub backoff_ms: f64,
    pub optional: bool,
    pub detached: bool,
    pub shares: Option<Value>,
}

/// Some endpoints of one service, the first being the most popular.
#[derive(Clone, Debug)]
pub struct Target {
    pub service: usize,
    endpoints: Range<usize>,
}

impl Target {
    pub fn each_endpoint(&self) -> impl Iterator<Item = Target> {
        self.endpoints.clone().map(|endpoint| Target { service: self.service, endpoints: endpoint..endpoint + 1 })
    }

    /// Zipf's law: the second endpoint gets half the traffic of the first, the third a third, and so on.
    fn shares(&self) -> impl Iterator<Item = (usize, f64)> {
        let total: f64 = (1..=self.endpoints.len()).map(|rank| 1.0 / rank as f64).sum();
        self.endpoints.clone().zip(1..).map(move |(endpoint, rank)| (endpoint, 1.0 / (f64::from(rank) * total)))
    }

    pub fn draw(&self, rng: &mut Rng) -> usize {
        if self.endpoints.len() == 1 {
            return self.endpoints.start;
        }
        let mut left: f64 = rng.random();
        let drawn = self.shares().find(|(_, share)| {
            left -= share;
            left < 0.0
        });
        drawn.map_or(self.endpoints.start, |(endpoint, _)| endpoint)
    }
}

impl Plans {
    pub fn resolve(file: &File) -> Result<Self, Flaw> {
        check_names(file)?;
        let mut plans = Plans::default();
        for (index, service) in file.service.iter().enumerate() {
            let first = plans.services.last().map_or(0, |previous| previous.endpoints.end);
            plans.services.push(Target { service: index, endpoints: first..first + service.endpoint.len() });
            plans.hosts_of.push(service.hosts_of.as_ref().map(|other| host_giver(file, index, other)).transpose()?);
        }
        for service in &file.service {
            for endpoint in &service.endpoint {
                plans.endpoints.push(plans.endpoint(file, endpoint)?);
            }
            let timers = service.timers.iter().map(|timer| plans.target(file, &timer.call));
            plans.timers.push(timers.collect::<Result<_, _>>()?);
        }
        let mut known = vec![None; plans.endpoints.len()];
        for endpoint in 0..plans.endpoints.len() {
            plans.expected_calls(endpoint, 0, &mut known)?;
        }
        Ok(plans)
    }

    fn endpoint(&self, file: &File, endpoint: &schema::Endpoint) -> Result<EndpointPlan, Flaw> {
        if endpoint.plan.iter().filter_map(|step| step.times).any(|times| times.most > LOOP_TIMES_MAX) {
            return Err(flaw(&endpoint.method, format!("a step may repeat at most {LOOP_TIMES_MAX} times")));
        }
        if endpoint.plan.iter().filter_map(|step| step.width).any(|width| width.most > WIDTH_MAX) {
            return Err(flaw(&endpoint.method, format!("a step's width may be at most {WIDTH_MAX}")));
        }
        let mut tailed = endpoint.plan.iter().filter(|step| step.tail.is_some()).flat_map(|it| [it.times, it.width]);
        if tailed.any(|range| range.is_some_and(|range| range.least == 0)) {
            return Err(flaw(&endpoint.method, "with a tail, times and width must begin at 1 or more; use chance"));
        }
        let head_bytes = 110 + endpoint.method.get_ref().len() as u32;
        Ok(EndpointPlan {
            steps: endpoint.plan.iter().map(|step| self.step(file, step)).collect::<Result<_, _>>()?,
            error_chance: endpoint.error_chance,
            req_bytes: endpoint.req_bytes.unwrap_or(Between { least: head_bytes, most: head_bytes }),
            resp_bytes: endpoint.resp_bytes.unwrap_or(Between { least: 200, most: 1500 }),
            method: endpoint.method.clone(),
        })
    }

    fn step(&self, file: &File, step: &schema::Step) -> Result<StepPlan, Flaw> {
        let tail = step.tail.map(|tail| tail.0);
        Ok(StepPlan {
            wait_ms: step.wait_ms,
            targets: step.call.iter().map(|call| self.target(file, call)).collect::<Result<_, _>>()?,
            chance: step.chance,
            times: Repeats::new(step.times, tail),
            width: Repeats::new(step.width, tail),
            policy: Policy {
                timeout_ms: step.timeout_ms.map(|timeout| timeout.0),
                retries: step.retries.0,
                backoff_ms: step.backoff_ms.0,
                optional: step.optional,
                detached: step.detached,
                shares: step.shares,
            },
        })
    }

    /// `call` is a service's name, or that name, a space and one of its methods.
    fn target(&self, file: &File, call: &Reference) -> Result<Target, Flaw> {
        let text = call.get_ref().as_str();
        let (name, method) = text.split_once(' ').map_or((text, None), |(name, method)| (name, Some(method)));
        let service = find_service(file, name, call)?;
        let (endpoints, any) = (&file.service[service].endpoint, &self.services[service]);
        let Some(method) = method else {
            return if endpoints.is_empty() {
                Err(flaw(call, format!("{name:?} has no endpoint")))
            } else {
                Ok(any.clone())
            };
        };
        let offset = endpoints.iter().position(|endpoint| endpoint.method.get_ref() == method);
        let endpoint = any.endpoints.start + offset.ok_or_else(|| flaw(call, format!("{name:?} has no {method:?}")))?;
        Ok(Target { service, endpoints: endpoint..endpoint + 1 })
    }

    /// Of one request, at all depths. A cycle is found by its depth.
    fn expected_calls(&self, endpoint: usize, depth: usize, known: &mut [Option<f64>]) -> Result<f64, Flaw> {
        if let Some(calls) = known[endpoint] {
            return Ok(calls);
        }
        let plan = &self.endpoints[endpoint];
        if depth > DEPTH_MAX {
            return Err(flaw(&plan.method, format!("this method calls itself, or lies over {DEPTH_MAX} calls deep")));
        }
        let mut calls = 0.0;
        for step in &plan.steps {
            let rounds = step.times.mean() * step.width.mean() * step.chance.map_or(1.0, |chance| chance.0);
            for (callee, share) in step.targets.iter().flat_map(Target::shares) {
                calls += rounds * share * (1.0 + self.expected_calls(callee, depth + 1, known)?);
            }
        }
        if calls > CALLS_PER_REQUEST_MAX {
            return Err(flaw(&plan.method, format!("this method leads to over {CALLS_PER_REQUEST_MAX} calls")));
        }
        known[endpoint] = Some(calls);
        Ok(calls)
    }
}

fn find_service(file: &File, name: &str, at: &Reference) -> Result<usize, Flaw> {
    let found = file.service.iter().position(|service| service.name.get_ref() == name);
    found.ok_or_else(|| flaw(at, format!("there is no service {name:?}")))
}

fn host_giver(file: &File, service: usize, other: &Reference) -> Result<usize, Flaw> {
    let giver = find_service(file, other.get_ref(), other)?;
    (giver < service).then_some(giver).ok_or_else(|| flaw(other, "hosts_of must name a service further up"))
}

fn check_names(file: &File) -> Result<(), Flaw> {
    if file.service.iter().all(|service| !service.has_users() && service.timers.is_empty()) {
        return Err(Flaw {
            place: None,
            cause: "no service has users_per_s or timers, so nothing would happen".into(),
        });
    }
    let mut instances = 0;
    for (index, service) in file.service.iter().enumerate() {
        instances += service.replicas.0;
        if instances > INSTANCES_PER_CELL_MAX {
            return Err(flaw(&service.name, format!("a cell may have at most {INSTANCES_PER_CELL_MAX} instances")));
        }
        check_service(file, index, service)?;
    }
    let of_services = file.service.iter().filter_map(|service| service.runtime.as_ref());
    for runtime in of_services.chain(file.domains.iter().filter_map(|domain| domain.runtime.as_ref())) {
        if !file.runtime.contains_key(runtime.get_ref()) {
            return Err(flaw(runtime, format!("there is no runtime {:?}", runtime.get_ref())));
        }
    }
    if let Some(domain) = file.domains.first().filter(|_| file.connected.is_some()) {
        return Err(flaw(&domain.name, "the cells of a [connected] fleet are alike, so it has no domains"));
    }
    if let Some((name, _)) =
        file.runtime.iter().find(|(_, it)| it.workers == Some(Workers::Prefork) && it.threads.is_none())
    {
        return Err(Flaw {
            place: None,
            cause: format!("the prefork runtime {name:?} needs threads, its number of workers"),
        });
    }
    file.domains.iter().try_for_each(|domain| check_length(&domain.name))?;
    for effect in &file.incident.effects {
        find_service(file, effect.service.get_ref(), &effect.service)?;
        let is_unknown = |name: &&Reference| file.domains.iter().all(|domain| domain.name != **name);
        if let Some(name) = effect.domains.iter().find(is_unknown) {
            return Err(flaw(name, format!("there is no domain {:?}", name.get_ref())));
        }
    }
    Ok(())
}

fn check_service(file: &File, index: usize, service: &schema::Service) -> Result<(), Flaw> {
    let name = &service.name;
    check_length(name)?;
    service.endpoint.iter().try_for_each(|endpoint| check_length(&endpoint.method))?;
    let domains_give_runtime = !file.domains.is_empty() && file.domains.iter().all(|domain| domain.runtime.is_some());
    if name.get_ref().contains(' ') {
        Err(flaw(name, "a service's name may not have a space"))
    } else if find_service(file, name.get_ref(), name)? != index {
        Err(flaw(name, "two services have this name"))
    } else if service.runtime.is_none() && !domains_give_runtime {
        Err(flaw(name, "this service needs a runtime, unless every domain gives one"))
    } else if service.users_per_s.0 > 0.0 && service.endpoint.is_empty() {
        Err(flaw(name, "this service has users but no endpoint"))
    } else if service.pod_life_s.is_some() && file.connected.is_none() {
        Err(flaw(name, "pod_life_s needs a [connected] fleet, where each process is a pod"))
    } else if service.hosts_of.is_some() && file.connected.is_some() {
        Err(flaw(name, "a [connected] fleet places its pods itself, so it has no hosts_of"))
    } else {
        Ok(())
    }
}

fn check_length(name: &Reference) -> Result<(), Flaw> {
    let fits = (1..=NAME_PART_BYTES_MAX).contains(&name.get_ref().len());
    fits.then_some(()).ok_or_else(|| flaw(name, format!("a name must have 1 to {NAME_PART_BYTES_MAX} bytes")))
}
