//! In a large cluster most learners get the entries' commands from a neighbour, so that the leader's traffic does not
//! grow with the square of the nodes. The leader still decides what is appended, and a log id names one entry for ever.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::EntryPayload;
use openraft::raft::AppendEntriesRequest;
use reqpath_platform::NodeId;
use tokio::time::{Instant, sleep};

use crate::Unavailable;
use crate::messages::Request;
use crate::node::Node;
use crate::types::{Entry, LogId, Types};

/// Up to here the leader sends under 7 MB/s, and a relay would only add a round trip.
const DIRECT_MEMBERS_MAX: usize = 64;
/// Members in order of their ids fall into groups of this many, and the first of each is its relay.
const GROUP_MEMBERS: usize = 12;
/// The relay is sent the same entries at about the same time.
const ARRIVAL_LIMIT: Duration = Duration::from_millis(100);
const ARRIVAL_POLL: Duration = Duration::from_millis(2);
const ANSWER_LIMIT: Duration = Duration::from_millis(300);

fn commands_of(entry: &mut Entry) -> Option<(LogId, &mut Vec<Bytes>)> {
    match &mut entry.payload {
        EntryPayload::Normal(batch) => Some((entry.log_id, &mut batch.commands)),
        _ => None,
    }
}

/// Returns whether there were any.
pub(crate) fn take_out_commands(request: &mut AppendEntriesRequest<Types>) -> bool {
    request.entries.iter_mut().filter_map(commands_of).map(|(_, commands)| commands.clear()).count() > 0
}

impl Node {
    pub fn relay_for(&self, member: NodeId) -> Option<NodeId> {
        self.machine.read(|image| {
            let ids = || image.bookkeeping.membership.nodes().map(|(&id, _)| id);
            let is_voter = image.bookkeeping.membership.voter_ids().any(|voter| voter == member);
            ids().nth(DIRECT_MEMBERS_MAX).filter(|_| !is_voter)?;
            let place = ids().position(|id| id == member)?;
            ids().nth(place - place % GROUP_MEMBERS).filter(|&relay| relay != member)
        })
    }

    pub async fn fill_in_commands(
        self: &Arc<Self>,
        request: &mut AppendEntriesRequest<Types>,
        relay: NodeId,
    ) -> Result<(), Unavailable> {
        let member_info = self.machine.read(|image| image.bookkeeping.membership.get_node(&relay).cloned());
        let address = self.address_of(relay, &member_info.ok_or_else(|| Unavailable::because("the relay is unknown"))?);
        let (log_ids, places): (Vec<_>, Vec<_>) = request.entries.iter_mut().filter_map(commands_of).unzip();
        let found: Vec<Vec<Bytes>> = self.ask(&address, Some(relay), Request::Commands(log_ids), ANSWER_LIMIT).await?;
        if found.len() != places.len() {
            return Err(Unavailable::because("the relay left out some entries"));
        }
        places.into_iter().zip(found).for_each(|(place, commands)| *place = commands);
        Ok(())
    }

    pub async fn relay_commands(&self, log_ids: &[LogId]) -> Result<Vec<Vec<Bytes>>, Unavailable> {
        let began = Instant::now();
        let find = |log_id: &LogId| {
            let mut entry = self.log.read(|log| log.entries.get(&log_id.index).cloned())?;
            commands_of(&mut entry).filter(|(own, _)| own == log_id).map(|(_, commands)| std::mem::take(commands))
        };
        while began.elapsed() < ARRIVAL_LIMIT {
            if let Some(found) = log_ids.iter().map(find).collect() {
                return Ok(found);
            }
            sleep(ARRIVAL_POLL).await;
        }
        Err(Unavailable::because("the relay lacks those entries"))
    }
}
