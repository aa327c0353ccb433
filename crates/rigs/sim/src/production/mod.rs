//! Draws the services of `production` from a fixed seed, and writes them as a workload file would have them.
//!
//! The graph is built from the leaves up, so that each endpoint's size, depth and latency are known when a caller picks
//! it. Users are then spread over kinds of request, and replicas follow from the traffic that this gives.

mod graph;
mod layers;
mod names;
mod sizing;
mod users;

use std::collections::BTreeMap;

use crate::schema::Runtime;

pub fn services(runtimes: &BTreeMap<String, Runtime>) -> String {
    let mut graph = graph::Graph::new(runtimes);
    let backends = layers::add(&mut graph);
    users::add(&mut graph, &backends);
    sizing::size(&mut graph);
    graph.into_text()
}
