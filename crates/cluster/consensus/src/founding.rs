//! A cluster begins only by an order. Empty nodes cannot tell whether they are new or have lost their disks.
//!
//! The first founder obeys it, with itself as the only member. The others then join it like any new node.

use std::sync::Arc;
use std::time::Duration;

use reqpath_platform::NodeId;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::joining::membership_entry;
use crate::node::Node;
use crate::state::{Bookkeeping, Image};
use crate::storage::Record;
use crate::survey::Survey;
use crate::types::{Identity, MemberInfo, Vote};

const ORDER_LIMIT: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotFounded {
    #[error("{0} already has a cluster's data")]
    Exists(String),
    /// Asking again later, or asking another node, may work.
    #[error("{0}")]
    NotYet(String),
}

pub(crate) struct Founding {
    /// What the cluster starts with, if not with nothing.
    backup: Option<Image>,
    done: oneshot::Sender<Result<(), NotFounded>>,
}

impl Node {
    pub fn check_founding(&self) -> Result<(), NotFounded> {
        match self.identity() {
            Some(_) => Err(NotFounded::Exists(self.config.address.clone())),
            None => self.founding_check.lock().clone(),
        }
    }

    /// Only a backup tells which founders its restore must wait for.
    pub fn check_restoring(&self) -> Result<(), NotFounded> {
        self.check_founding().or_else(|it| if matches!(it, NotFounded::Exists(_)) { Err(it) } else { Ok(()) })
    }

    pub async fn order_founding(&self, backup: Option<Image>) -> Result<(), NotFounded> {
        if backup.is_some() { self.check_restoring() } else { self.check_founding() }?;
        let (done, outcome) = oneshot::channel();
        *self.founding.lock() = Some(Founding { backup, done });
        let outcome = timeout(ORDER_LIMIT, outcome).await.ok().and_then(Result::ok);
        outcome.unwrap_or_else(|| Err(NotFounded::NotYet("the founding was not finished in time".into())))
    }

    /// Founds the cluster if that has been ordered, and otherwise says what the node waits for.
    pub async fn found_if_ordered(
        self: &Arc<Self>,
        member_info: &MemberInfo,
        survey: &Survey,
    ) -> Result<Identity, String> {
        *self.founding_check.lock() = self.check_all_are_new(&self.config.founders, survey);
        let order = self.founding.lock().take().filter(|order| !order.done.is_closed());
        let mut founders = self.config.founders.clone();
        if let Some(backup) = order.as_ref().and_then(|order| order.backup.as_ref()) {
            founders = founders_of_restore(&founders, &self.config.address, &self.former_members(backup).await);
        }
        let check = match founders == self.config.founders {
            true => self.check_all_are_new(&founders, survey),
            false => self.check_all_are_new(&founders, &self.survey_widely(founders.clone()).await),
        };
        match (order, check) {
            (Some(Founding { backup, done }), Ok(())) => {
                *self.founders.lock() = founders;
                let identity = self.found(member_info, backup).await;
                let _ = done.send(Ok(()));
                Ok(identity)
            }
            (None, Ok(())) => Err(AWAITS_ORDER.into()),
            (order, Err(obstacle)) => {
                order.into_iter().for_each(|order| drop(order.done.send(Err(obstacle.clone()))));
                Err(match obstacle {
                    NotFounded::Exists(_) => "it waits to join, but the cluster has no leader that it can reach".into(),
                    NotFounded::NotYet(reason) => reason,
                })
            }
        }
    }

    /// A backup's members. On one of them, also the founders that run again, since they may take themselves for the first.
    pub async fn former_members(self: &Arc<Self>, backup: &Image) -> Vec<String> {
        let mut former =
            Vec::from_iter(backup.bookkeeping.membership.nodes().map(|(_, member_info)| member_info.address.clone()));
        if former.contains(&self.config.address) {
            let others = self.config.founders.iter().filter(|founder| !former.contains(founder)).cloned().collect();
            former.extend(self.survey(others, false).await.answers.into_keys());
        }
        former
    }

    /// Guards against an order that is given by mistake.
    fn check_all_are_new(&self, founders: &[String], survey: &Survey) -> Result<(), NotFounded> {
        if let Some((address, _)) = survey.answers.iter().find(|(_, standing)| !standing.is_new) {
            return Err(NotFounded::Exists(address.clone()));
        }
        let silent = Vec::from_iter(founders.iter().filter_map(|founder| survey.silence(founder))).join(", ");
        Err(NotFounded::NotYet(match founders.first() {
            _ if !silent.is_empty() => format!(
                "it has no data, and waits to hear from {silent}. If any is gone for good, make `founders` list only the nodes that \
                 are left, as `reqpath init --only` does"
            ),
            Some(first) if *first == self.config.address => return Ok(()),
            Some(first) => format!("{AWAITS_ORDER}, which {first} carries out"),
            None => "its configuration names no founder".into(),
        }))
    }

    /// A restored cluster gets a number and node ids of its own, so no disk of the old one can pass for a member's.
    async fn found(&self, member_info: &MemberInfo, backup: Option<Image>) -> Identity {
        let last_id = backup.as_ref().and_then(|image| image.bookkeeping.ids_used.last()).map_or(0, |id| id.0);
        let cluster = self.config.cluster_number(self.platform.machine.random());
        let identity = Identity { cluster, id: NodeId(last_id + 1), ticket: member_info.ticket };
        let entry = membership_entry(Vote::new(0, identity.id), 0, &[(identity.id, member_info.clone())], 1);
        tracing::info!(from_backup = backup.is_some(), "founding a new cluster");
        self.machine.reset(identity.ticket).await;
        let first = match backup {
            None => Record::Entry(entry),
            Some(Image { bookkeeping: Bookkeeping { applied, ids_used, voters_most, .. }, state }) => {
                // The last node of a larger cluster must not take itself for one whose founders are yet to join.
                let is_last = self.founders.lock().len() == 1 && self.config.founders.len() > 1;
                let voters_most = if is_last { voters_most } else { 0 };
                let mut image = Image {
                    bookkeeping: Bookkeeping { applied, ids_used, voters_most, ..Bookkeeping::default() },
                    state,
                };
                image.apply(&entry).expect("a membership holds no command");
                self.machine.begin_with(image).await;
                Record::Purge(entry.log_id)
            }
        };
        self.log.write([Record::Identity(identity), first]).await;
        identity
    }
}

/// The nodes that a restore waits for, of which the first founds the cluster. `former` are the backup's members. Where
/// it is restored on those, the founders that had left are not coming back. Any member may have taken their place, and
/// may run on as the old cluster unless it is heard to be empty.
pub fn founders_of_restore(founders: &[String], own: &String, former: &[String]) -> Vec<String> {
    if !former.contains(own) || founders.iter().all(|founder| former.contains(founder)) {
        return founders.to_vec();
    }
    let remaining = founders.iter().filter(|founder| former.contains(founder));
    remaining.chain(former.iter().filter(|member| !founders.contains(member))).cloned().collect()
}

pub(crate) const AWAITS_ORDER: &str = "it has no data, and finds no cluster to join. If there is none, run \
                            `reqpath cluster found` or `reqpath cluster restore`";

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restore_waits_for_the_members_that_replaced_founders() {
        let names = |text: &str| Vec::from_iter(text.chars().map(String::from));
        for (own, former, awaited) in
            [("3", "345", "345"), ("5", "456", "456"), ("1", "1234", "123"), ("1", "789", "123")]
        {
            assert_eq!(founders_of_restore(&names("123"), &own.into(), &names(former)), names(awaited));
        }
    }
}
