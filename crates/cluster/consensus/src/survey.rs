//! Asks many nodes at once how they stand. Joining, recovery, the clock and the steward all work from surveys.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use openraft::LogIdOptionExt;
use reqpath_platform::NodeId;
use tokio::time::Instant;

use crate::messages::{Floor, History, Reach, Request, Standing};
use crate::node::Node;
use crate::types::{MemberInfo, Vote};
use crate::voters::settled_voters;

pub(crate) const ANSWER_LIMIT: Duration = Duration::from_millis(500);
/// More than an Ethernet frame holds. A leader that gets only small packets would pass for sound, and take no command.
const PROBE_BYTES: usize = 1600;
const STEAL_INTERVAL: Duration = Duration::from_secs(2);
/// A command takes about three round trips, so a leader slower than this is felt by every node.
pub(crate) const PROMPT: Duration = Duration::from_millis(50);

pub(crate) struct Survey {
    cluster: Option<u64>,
    /// By address.
    pub answers: BTreeMap<String, Standing>,
    /// Why the other addresses gave none.
    pub failures: BTreeMap<String, String>,
    pub round_trips: BTreeMap<NodeId, Duration>,
}

impl Survey {
    /// The answers from the asker's own cluster.
    pub fn members(&self) -> impl Iterator<Item = (NodeId, &str, &Standing)> {
        self.answers.iter().filter_map(|(address, standing)| {
            let identity = standing.identity.filter(|identity| Some(identity.cluster) == self.cluster)?;
            Some((identity.id, address.as_str(), standing))
        })
    }

    pub fn of(&self, id: NodeId) -> Option<&Standing> {
        self.members().find(|(member, ..)| *member == id).map(|(.., standing)| standing)
    }

    /// A node that has not recovered is not believed: its disk may hold a history that was given up.
    pub fn says_removed(&self) -> bool {
        self.members().any(|(.., standing)| standing.asker_is_removed && standing.is_fit)
    }

    fn histories(&self) -> impl Iterator<Item = (NodeId, &str, &History)> {
        self.members().filter_map(|(id, address, standing)| Some((id, address, standing.history.as_ref()?)))
    }

    /// The history with the best log, and the address that has it.
    pub fn best_history(&self) -> Option<(&str, &History)> {
        self.histories().map(|(_, address, history)| (address, history)).max_by_key(|(_, history)| history.floor.log)
    }

    /// Leaves out learners. One can hold an entry that reached no voter, and no candidate could ever match its log.
    /// A node counts if it takes itself for a voter, or if the best log among those that count says that it is one.
    pub fn best_history_of_voters(&self) -> Option<&History> {
        let is_voter = |id, history: &History| history.membership.voter_ids().any(|voter| voter == id);
        let mut best: Option<&History> = None;
        while let Some((.., better)) = self.histories().find(|(id, _, history)| {
            let counts = is_voter(*id, history) || best.is_some_and(|best| is_voter(*id, best));
            counts && best.is_none_or(|best| history.floor.log > best.floor.log)
        }) {
            best = Some(better);
        }
        best
    }

    pub fn highest_vote(&self) -> Option<Vote> {
        self.histories().filter_map(|(.., history)| history.floor.vote).max_by_key(|vote| vote.leader_id)
    }

    pub fn is_foreign(&self, address: &str) -> bool {
        self.answers.get(address).and_then(|it| it.identity).is_some_and(|other| Some(other.cluster) != self.cluster)
    }

    /// Why an address tells us nothing of our cluster, unless it does. An empty disk tells us that its node is gone.
    pub fn silence(&self, address: &str) -> Option<String> {
        match self.answers.get(address) {
            None => Some(self.failures.get(address).map_or(address.to_owned(), |why| format!("{address} ({why})"))),
            Some(_) if self.is_foreign(address) => Some(format!("{address} (in another cluster)")),
            Some(_) => None,
        }
    }
}

impl Node {
    pub async fn survey(self: &Arc<Self>, addresses: BTreeSet<String>, with_history: bool) -> Survey {
        let probed = self.leader_of_this_voter().filter(|_| !with_history);
        let asks = addresses.into_iter().map(async |address| {
            let request = match probed.as_ref() == Some(&address) {
                true => Request::Probe(Bytes::from_static(&[0; PROBE_BYTES])),
                false => Request::Standing { with_history },
            };
            let asked = Instant::now();
            let answer = self.ask::<Standing>(&address, None, request, ANSWER_LIMIT).await;
            (address, answer, asked..Instant::now())
        });
        let cluster = self.identity().map(|identity| identity.cluster);
        let mut survey =
            Survey { cluster, answers: BTreeMap::new(), failures: BTreeMap::new(), round_trips: BTreeMap::new() };
        for (address, answer, round_trip) in futures::future::join_all(asks).await {
            match answer {
                Ok(standing) => {
                    if let Some(member) = standing.identity.filter(|identity| Some(identity.cluster) == cluster) {
                        self.note_address(member, &address);
                        self.note_zone(member.id, standing.zone.clone());
                        self.levels.lock().insert(member.id, standing.level);
                        survey.round_trips.insert(member.id, round_trip.end - round_trip.start);
                        self.machine.clock().sample(member.id, standing.wall_ns, standing.median_ns, round_trip);
                        if let Some(floor_ns) =
                            standing.time_floor_ns.filter(|_| standing.is_floor_news || !self.has_recovered())
                        {
                            self.machine.clock().note_floor(floor_ns);
                        }
                    }
                    survey.answers.insert(address, standing);
                }
                Err(failure) => drop(survey.failures.insert(address, failure.0)),
            }
        }
        survey
    }

    fn leader_of_this_voter(&self) -> Option<String> {
        let (session, leader) = (self.session().ok()?, (*self.leader.borrow())?);
        let membership = session.membership();
        let is_voter = membership.voter_ids().any(|voter| voter == session.identity.id);
        membership.get_node(&leader).filter(|_| is_voter).map(|member_info| self.address_of(leader, member_info))
    }

    /// Asks every address that might belong to the cluster.
    pub async fn survey_widely(self: &Arc<Self>, also: impl IntoIterator<Item = String>) -> Survey {
        let mut addresses: BTreeSet<_> = self.founders.lock().iter().cloned().chain(also).collect();
        addresses.insert(self.config.address.clone());
        addresses.extend(self.addresses.lock().values().cloned());
        addresses.extend(self.history().membership.nodes().map(|(_, member_info)| member_info.address.clone()));
        self.survey(addresses, true).await
    }

    fn note_zone(&self, id: NodeId, zone: Option<String>) {
        let mut zones = self.zones.lock();
        zones.remove(&id);
        zones.extend(zone.map(|zone| (id, zone)));
    }

    pub fn address_of(&self, id: NodeId, member_info: &MemberInfo) -> String {
        self.addresses.lock().get(&id).unwrap_or(&member_info.address).clone()
    }

    fn has_recovered(&self) -> bool {
        self.session().is_ok_and(|session| session.has_recovered.load(Relaxed))
    }

    pub fn standing(&self, with_history: bool, asker_is_removed: bool) -> Standing {
        let (identity, session) = (self.identity(), self.session().ok());
        let is_leader = session.as_ref().is_some_and(|session| session.raft.is_leader());
        let leader = *self.leader.borrow();
        let unreached_leader = leader.filter(|leader| !self.round_trips.lock().contains_key(leader));
        Standing {
            identity,
            is_new: identity.is_none() && !self.has_past.load(Relaxed) && self.addresses.lock().is_empty(),
            zone: self.config.zone.clone(),
            is_leader,
            is_fit: self.has_recovered() && self.log.trouble().is_none(),
            last_index: self.log.read(|log| log.last().next_index()),
            reach: self.reach(),
            wall_ns: self.platform.machine.wall_ns(),
            median_ns: self.machine.clock().median_ns(),
            time_floor_ns: self.machine.clock().floor_ns(),
            is_floor_news: self.machine.clock().is_floor_news(),
            asker_is_removed,
            history: with_history.then(|| History { lineage: is_leader.then(|| self.lineage()), ..self.history() }),
            has_quorum: self.check_quorum().is_ok(),
            unreached_leader,
            reached_leader: self.reached_leader(),
            overrides: self.overrides(),
            level: self.level,
            is_witness: self.config.is_witness,
        }
    }

    pub fn reach(&self) -> Reach {
        let mut round_trips = Vec::from_iter(self.round_trips.lock().values().copied());
        round_trips.sort_unstable();
        Reach {
            answered: round_trips.len(),
            answered_promptly: round_trips.partition_point(|taken| *taken < PROMPT),
            median_round_trip: round_trips.get(round_trips.len() / 2).copied().unwrap_or_default(),
            stolen_percent: self.stolen_percent(),
        }
    }

    fn stolen_percent(&self) -> u8 {
        let (gauge, read_at) = &mut *self.steal.lock();
        if read_at.elapsed() >= STEAL_INTERVAL {
            gauge.note(self.platform.machine.processor_time());
            *read_at = Instant::now();
        }
        gauge.percent()
    }

    pub fn history(&self) -> History {
        let (applied, voters_most) =
            self.machine.read(|image| (image.bookkeeping.membership.clone(), image.bookkeeping.voters_most));
        let (floor, logged): (_, Vec<_>) =
            self.log.read(|log| (Floor { vote: log.vote, log: log.last() }, log.memberships().collect()));
        History {
            lineage: None,
            floor,
            voters_most: logged.iter().map(settled_voters).fold(voters_most, usize::max),
            membership: logged.into_iter().last().filter(|last| last.log_id() > applied.log_id()).unwrap_or(applied),
        }
    }
}
