//! The matchers of ended live windows, for the live windows that follow. One that starts from saved models must choose
//! and prove its engines again, which costs several times its usual work for longer than a live window lasts in an
//! overload.

use std::sync::Arc;

use parking_lot::Mutex;
use reqpath_link::HostLinker;
use reqpath_records::Name;
use rustc_hash::FxHashMap;

/// Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Spares(Arc<Mutex<FxHashMap<Name, HostLinker>>>);

impl Spares {
    pub(crate) fn put(&self, host: Name, matcher: HostLinker) {
        self.0.lock().insert(host, matcher);
    }

    pub(crate) fn take(&self, host: Name) -> Option<HostLinker> {
        let matcher = self.0.lock().remove(&host);
        matcher.map(HostLinker::without_spans)
    }
}
