//! A model in the compact form in which it is saved and lent.
//!
//! What probes and workers have shown is left out, since the next linker or instance may not have them.

use reqpath_records::{Endpoint, Name};
use serde::{Deserialize, Serialize};

use super::plans::{BACKGROUND, Class, Method, Plans, SavedPlans};
use super::presence::Presence;
use super::rating::Rater;
use super::timers::Timers;
use super::{Flow, Model};
use crate::share::Share;
use crate::timers::beat::Beat;

/// Where there are more, the plans of the rarest methods are left out.
const PLANS_MAX: usize = 400;

#[derive(Clone, Serialize, Deserialize)]
pub struct Saved {
    /// Each with its number and its requests.
    methods: Vec<(Name, Method, u64)>,
    /// In order of their classes.
    calls: Vec<(Name, Option<Endpoint>)>,
    classes: Vec<SavedClass>,
    plans: SavedPlans,
    order: Vec<u8>,
    lag_trust: f32,
    timers: Vec<(Class, Beat)>,
    nodes: usize,
    age_ns: i64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedClass {
    pub namings: [f32; 3],
    pub interval_us: f32,
    pub presence: Presence,
    pub origins: Share,
    pub loose: Share,
    pub apart: Share,
    pub outliving: Share,
    pub handovers: Share,
}

/// A positive number as one byte, to within 5%.
pub fn compress(number: f32) -> u8 {
    (56.0 - 8.0 * number.log2()).round() as u8
}

pub fn expand(byte: u8) -> f32 {
    ((56.0 - f32::from(byte)) / 8.0).exp2()
}

impl Saved {
    /// They hold for one process, and not for another that borrows its model.
    pub fn forget_timers(&mut self) {
        self.timers.clear();
    }

    pub fn requests_of(&self, method: Name) -> u64 {
        self.methods.iter().find(|it| it.0 == method).map_or(0, |it| it.2)
    }
}

impl Flow {
    pub fn save(&self) -> Saved {
        let Model { plans, classes, order, nodes, age_ns, .. } = &self.model;
        let mut methods =
            Vec::from_iter(classes.methods.iter().map(|(&name, &it)| (name, it, self.rater.requests_of(it))));
        methods.sort_unstable_by_key(|&(_, method, requests)| (!requests, method));
        let mut is_kept = vec![true; methods.len() + 2];
        for (_, method, requests) in methods.iter_mut().skip(PLANS_MAX) {
            (is_kept[usize::from(*method)], *requests) = (false, 0);
        }
        let mut calls = Vec::from_iter(classes.calls.keys().copied());
        calls.sort_unstable_by_key(|call| classes.calls[call]);
        let plans = plans.save(|method| method == BACKGROUND || is_kept[usize::from(method)]);
        let order = order.clone().factors().filter(|_| !calls.is_empty()).map(|factor| compress(*factor)).collect();
        Saved {
            methods,
            calls,
            classes: classes.save(),
            plans,
            order,
            lag_trust: self.model.lag.trust,
            timers: self.timers.save(),
            nodes: *nodes,
            age_ns: *age_ns,
        }
    }

    pub fn restore(saved: &Saved) -> Self {
        let Saved { nodes, age_ns, .. } = *saved;
        let mut model = Model { plans: Plans::restore(&saved.plans), nodes, age_ns, ..Model::default() };
        model.classes.methods = saved.methods.iter().map(|it| (it.0, it.1)).collect();
        model.lag.trust = saved.lag_trust;
        model.classes.restore(&saved.calls, &saved.classes);
        model.order.factors().zip(&saved.order).for_each(|(factor, &byte)| *factor = expand(byte));
        Flow {
            model,
            timers: Timers::restore(&saved.timers),
            rater: Rater::after(saved.methods.iter().map(|it| (it.1, it.2))),
            ..Flow::default()
        }
    }

    pub fn requests(&self) -> u64 {
        self.rater.requests()
    }

    pub fn requests_by_method(&self) -> impl Iterator<Item = (Name, u64)> {
        self.model.classes.methods.iter().map(|(&name, &method)| (name, self.rater.requests_of(method)))
    }
}
