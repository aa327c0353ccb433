//! A node that cannot call the leader sends its requests through a member that can.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use reqpath_platform::Service;

use crate::Unavailable;
use crate::messages::{Envelope, Request, Standing, encode};
use crate::node::Node;
use crate::survey::{ANSWER_LIMIT, Survey};

/// Both are addresses.
#[derive(Clone)]
pub(crate) struct Detour {
    pub leader: String,
    pub via: String,
}

impl Node {
    /// Adds the leader's answer to a survey that lacks it, if another node can fetch it.
    pub async fn review_detour(self: &Arc<Self>, survey: &mut Survey, with_history: bool) {
        let offer = |(via, standing): (&String, &Standing)| {
            let leader = standing.reached_leader.clone().filter(|leader| !survey.answers.contains_key(leader))?;
            survey.failures.contains_key(&leader).then(|| Detour { leader, via: via.clone() })
        };
        let mut found = None;
        if let Some(detour) = survey.answers.iter().find_map(offer) {
            let request = self.envelope(None, Request::Standing { with_history }).forwarded(ANSWER_LIMIT);
            let answer = self.ask::<Standing>(&detour.via, None, request, ANSWER_LIMIT).await;
            if let Some(standing) = answer.ok().filter(|it| it.reached_leader.as_ref() == Some(&detour.leader)) {
                survey.answers.insert(detour.leader.clone(), standing);
                found = Some(detour);
            }
        }
        *self.detour.lock() = found;
    }

    /// The leader's address, if it answered the last survey directly.
    pub fn reached_leader(&self) -> Option<String> {
        let leader = (*self.leader.borrow()).filter(|leader| self.round_trips.lock().contains_key(leader))?;
        self.addresses.lock().get(&leader).cloned()
    }

    /// The leader checks the envelope as if it had come directly.
    pub async fn forward_to_leader(&self, envelope: Bytes, limit: Duration) -> Result<Bytes, Unavailable> {
        let leader = self.reached_leader().ok_or_else(|| Unavailable::because("it reaches no leader"))?;
        let call = self.platform.network.call(&leader, Service::Consensus, vec![envelope], limit);
        call.await.map_err(Unavailable::because)
    }
}

impl Envelope {
    pub fn forwarded(&self, limit: Duration) -> Request {
        Request::ToLeader { envelope: encode(self), limit }
    }
}
