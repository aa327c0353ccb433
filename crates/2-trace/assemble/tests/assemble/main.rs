//! The assembler over several members. The cases that users report are in the offline crate, which adds the linker.

mod cluster;
mod fleets;
mod hostile;
mod known_issues;
mod moves;
mod oracle;
mod scenes;
