//! What a process's leading engine has learned. It goes into checkpoints, and to the service's other instances.

use reqpath_records::Name;

use crate::{flow, model};

/// Whoever starts from it starts with that engine in the lead.
#[derive(Clone)]
pub enum Learned {
    Flow(Box<flow::Saved>),
    Search(Box<model::Model>),
}

/// How much that is, which is cheaper to find out than the thing itself.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub struct Experience {
    /// How often the plans have been learned afresh.
    pub revisions: u32,
    pub requests: f32,
}

impl Learned {
    pub fn for_lending(mut self) -> Self {
        if let Learned::Flow(saved) = &mut self {
            saved.forget_timers();
        }
        self
    }

    pub fn requests_of(&self, method: Name) -> f32 {
        match self {
            Learned::Flow(saved) => saved.requests_of(method) as f32,
            Learned::Search(model) => model.methods.get(method).map_or(0.0, |evidence| evidence.seen),
        }
    }
}
