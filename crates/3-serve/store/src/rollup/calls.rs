//! A range's calls, which become edges once it is known who is behind those whose other side is missing.

use std::collections::BTreeMap;

use super::Tally;
use crate::Load;
use crate::figures::Site;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Calls(pub(super) BTreeMap<Site, Tally>);

impl Calls {
    pub fn by<Key: Ord>(&self, key: impl Fn(&Site) -> Key) -> BTreeMap<Key, Load> {
        let mut sums = BTreeMap::<_, Tally>::new();
        self.0.iter().for_each(|(site, tally)| sums.entry(key(site)).or_default().merge(tally));
        sums.into_iter().map(|(key, all)| (key, all.load())).collect()
    }
}
