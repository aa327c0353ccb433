//! What is known of each service, for its other instances to start from.

use crate::HostLinker;

#[derive(Default)]
pub struct Library {}

impl Library {
    pub fn learn_from(&mut self, _linker: &HostLinker) {}
}
