//! A seeded discrete-event model of a service mesh. It emits what each host's agent would, and keeps the truth apart.
//!
//! A fleet is made of cells: groups of hosts that can each run on their own thread or machine. Either they call only
//! each other, or the fleet is connected and they are copies of one cell (`copies`). A cell's output depends on the
//! workload, the options and its number, and on nothing else.
//!
//! ```
//! use reqpath_sim::{Mesh, Options, Workload};
//!
//! let options = Options { seconds: Some(2.0), ..Options::seeded(7) };
//! let mut mesh = Mesh::new(&Workload::named("tiny")?, &options)?;
//! let (mut shipped, mut known, mut now_ns) = (0, 0, options.start_ns);
//! while !mesh.is_finished() {
//!     now_ns += 50_000_000;
//!     let step = mesh.advance(now_ns);
//!     shipped += step.handovers.iter().map(|handover| handover.batch.spans.len()).sum::<usize>();
//!     known += step.truth.iter().map(|trace| trace.spans.len()).sum::<usize>();
//! }
//! assert!(shipped > 0 && shipped == known);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod agent;
mod bounded;
mod calls;
mod cell;
mod connections;
mod copies;
mod events;
mod evidence;
mod files;
mod handlers;
mod journey;
mod layout;
mod mesh;
mod options;
mod plan;
mod pool;
mod probes;
mod production;
mod queues;
mod scheduler;
mod schema;
mod tags;
mod truth;
mod workload;

pub use agent::{BATCH_NS, Handover, HostClock};
pub use files::{Written, write_files};
pub use mesh::{Host, Mesh, Step, Wanted};
pub use options::{Options, OptionsError, Part, Window};
pub use truth::{BUSY_REQUESTS_MIN, Concurrency, TrueSpan, TrueTrace};
pub use workload::{BUILT_IN, Workload};

type Rng = rand::rngs::SmallRng;

fn nanoseconds(seconds: f64) -> i64 {
    (seconds * 1e9) as i64
}

/// A cheap hash.
fn mix(value: u64) -> u64 {
    let product = u128::from(value ^ 0x2d35_8dcc_aa6c_78a5) * 0x9e37_79b9_7f4a_7c15;
    ((product >> 64) as u64 ^ product as u64).wrapping_mul(0xd6e8_feb8_6659_fd93).rotate_left(32)
}
