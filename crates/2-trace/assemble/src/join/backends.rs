//! The servers behind virtual addresses of which routes have nothing more to learn, until they next forget any. It saves
//! each such call a look at its route and at the hosts of that.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::addresses::peer_of;
use crate::fleet::Fleet;
use crate::pairing::{Pair, route_lesson};
use crate::routes::RouteKey;

#[derive(Default)]
pub(super) struct KnownBackends {
    /// The hash of the address that was called, and the server's instance.
    pairs: FxHashSet<(u64, usize)>,
}

impl KnownBackends {
    pub fn forget(&mut self) {
        self.pairs.clear();
    }

    /// Whether a call that is neither sampled nor mistaken would teach nothing of its route or its connection.
    #[inline]
    pub fn knows(&mut self, Pair { client, server }: Pair, fleet: &Fleet) -> bool {
        let called = peer_of(client);
        called == server.local || {
            let key = (
                FxBuildHasher.hash_one((u128::from_ne_bytes(called.octets), called.port)),
                server.instance.as_ptr().addr(),
            );
            let is_known = || {
                route_lesson(client, server, false, false, fleet).is_none()
                    && !fleet.routes.has_proofs(&RouteKey::of(client))
            };
            (self.pairs.contains(&key) || is_known() && self.pairs.insert(key))
                && fleet.routes.proven.get(client).is_none()
        }
    }
}
