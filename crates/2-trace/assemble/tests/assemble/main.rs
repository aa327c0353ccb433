//! The assembler over several members. The cases that users report are in the offline crate, which adds the linker.

mod announced;
mod blind_spots;
mod cluster;
mod cohorts;
mod coverage;
mod failures;
mod fleets;
mod gone;
mod hostile;
mod latecomers;
mod moves;
mod new_agents;
mod oracle;
mod scenes;
mod unread;
