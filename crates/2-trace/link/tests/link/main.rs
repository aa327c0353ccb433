//! The link stage through its public interface, on small seeded processes.

mod accuracy;
mod clocks;
mod confidence;
mod custody;
mod deploys;
mod evidence;
mod failover;
mod formats;
mod haze;
mod hedges;
mod hints;
mod honesty;
mod models;
mod pace;
mod pauses;
mod periodic;
mod process;
mod reuse;
mod rivals;
mod runs;
mod saturation;
mod shapes;
mod tiers;
mod unplanned;
mod waiting;
mod waits;
