//! Asks the nodes that keep the runs' locators which segments hold a key.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use reqpath_blobs::Registry;
use reqpath_platform::Service;
use reqpath_records::Fingerprint;
use reqpath_store::{Located, RunStamp};

use crate::Node;
use crate::warm::keeper_of;
use crate::worker::Request;

const READS_AT_ONCE: usize = 16;
/// Then the deputy is asked, and after it the segments themselves.
const LIMIT: Duration = Duration::from_millis(700);

impl Node {
    pub(crate) async fn locate_here(&self, keys: &[Fingerprint], runs: &[RunStamp]) -> Vec<Located> {
        let reads = Vec::from_iter(runs.iter().map(|&run| self.reader.locate(run, keys)));
        futures::stream::iter(reads).buffered(READS_AT_ONCE).collect().await
    }

    pub(crate) async fn locate(&self, keys: &[Fingerprint], runs: &[RunStamp]) -> Vec<Located> {
        let (peers, mut located) = (self.catalog.peers(), vec![None; runs.len()]);
        for asks_deputy in [false, true] {
            let mut shares = BTreeMap::<usize, Vec<usize>>::new();
            for (at, run) in runs.iter().enumerate().filter(|(at, _)| located[*at].is_none()) {
                let keeper = keeper_of(run.number, &peers, asks_deputy);
                keeper.into_iter().for_each(|place| shares.entry(place).or_default().push(at));
            }
            let mut asked = Vec::new();
            for (&place, share) in &shares {
                let (peer, runs) = (&peers[place], Vec::from_iter(share.iter().map(|&at| runs[at])));
                asked.push(async move {
                    if peer.id == self.catalog.node_id() {
                        return self.locate_here(keys, &runs).await;
                    } else if self.blobs.health().is_silent(peer.id) {
                        return Vec::new();
                    }
                    let request = Request::Locate(keys.to_vec(), runs);
                    self.platform.network.ask(&peer.address, Service::Query, &request, LIMIT).await.unwrap_or_default()
                });
            }
            for (share, answers) in shares.values().zip(join_all(asked).await) {
                share.iter().zip(answers).for_each(|(&at, answer)| located[at] = answer);
            }
        }
        self.count("runs_located", located.iter().flatten().count() as u64);
        located
    }
}
