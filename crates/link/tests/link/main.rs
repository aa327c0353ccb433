//! The link stage through its public interface, on small seeded processes.

mod accuracy;
mod clocks;
mod confidence;
mod custody;
mod deploys;
mod failover;
mod formats;
mod haze;
mod hedges;
mod hints;
mod models;
mod pace;
mod pauses;
mod process;
mod reuse;
mod saturation;
mod shapes;
mod unplanned;
