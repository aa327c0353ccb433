//! The link stage through its public interface, on small seeded processes.

mod accuracy;
mod clocks;
mod custody;
mod haze;
mod models;
mod pace;
mod process;
mod shapes;
mod unplanned;
