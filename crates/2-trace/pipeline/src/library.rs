//! What a node's matchers have learned that any of them may start from.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reqpath_link::{HostLinker, Library};
use tokio::time::Instant;

const LIBRARY_INTERVAL: Duration = Duration::from_secs(2);

/// Steps read a copy, so that a long one keeps nobody from adding to the library.
#[derive(Default)]
pub(crate) struct SharedLibrary {
    latest: Mutex<Library>,
    copy: Mutex<Option<(Instant, Arc<Library>)>>,
}

impl SharedLibrary {
    pub fn learn_from(&self, matcher: &HostLinker) {
        self.latest.lock().learn_from(matcher);
    }

    pub fn copy(&self) -> Arc<Library> {
        let mut copy = self.copy.lock();
        copy.take_if(|(made, _)| made.elapsed() >= LIBRARY_INTERVAL);
        copy.get_or_insert_with(|| (Instant::now(), Arc::new(self.latest.lock().clone()))).1.clone()
    }
}
