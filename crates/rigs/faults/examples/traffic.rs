//! Prints what the nodes of a simulated cluster say to each other, by kind of message, when their agents are nearly idle.

use std::time::Duration;

use clap::Parser;
use reqpath_faults::simulated::{Traffic, Volume, measure_traffic};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PERIOD: Duration = Duration::from_secs(3);

#[derive(Parser)]
struct Args {
    nodes: usize,
    agents: u32,
    /// Of three seconds each. The first ones have the agents' greetings.
    #[arg(default_value_t = 5)]
    periods: u32,
}

fn main() -> anyhow::Result<()> {
    let (Args { nodes, agents, periods }, mut period) = (Args::parse(), 0);
    measure_traffic(nodes, agents, PERIOD, |traffic, leader| {
        period += 1;
        println!("\nUntil second {}", (PERIOD * period).as_secs());
        let bytes = |node: &&String| traffic[*node].values().map(|it| it.sent.max(it.received)).sum::<u64>();
        let mut others = Vec::from_iter(traffic.keys().filter(|node| Some(node.as_str()) != leader));
        others.sort_by_key(bytes);
        let [median, busiest] = [others.get(others.len() / 2), others.last()].map(|node| node.map(|it| it.as_str()));
        for (role, node) in [("the leader", leader), ("the busiest other node", busiest), ("the median node", median)] {
            node.into_iter().for_each(|node| print_node(&traffic, role, node));
        }
        period < periods
    })
}

fn print_node(traffic: &Traffic, role: &str, node: &str) {
    println!("{:34} calls/s   MB/s out    MB/s in", format!("{role}, {node}"));
    let mut all = Volume::default();
    let print = |kind: &str, Volume { calls, sent, received }| {
        let [calls, sent, received] = [calls, sent, received].map(|count| count as f64 / PERIOD.as_secs_f64());
        println!("  {kind:30} {calls:9.0} {:10.3} {:10.3}", sent / 1e6, received / 1e6);
    };
    for (kind, &volume) in traffic.get(node).into_iter().flatten() {
        print(kind, volume);
        all = Volume {
            calls: all.calls + volume.calls,
            sent: all.sent + volume.sent,
            received: all.received + volume.received,
        };
    }
    print("all", all);
}
