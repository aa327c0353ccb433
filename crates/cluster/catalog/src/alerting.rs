//! What the leader has found out about the fleet's services, kept so that any node can show it and the next leader can go
//! on: their counters, their incidents, and who has been told of those. It is used from level 3.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use reqpath_records::{MILLISECOND_NS, Name, TraceId};
use reqpath_segments::SlowTraces;
use serde::{Deserialize, Serialize};

use crate::{Catalog, Rejection};

const LEAD_LOOK_PAUSE: Duration = Duration::from_millis(200);
const INCIDENTS_MAX: usize = 1_000;

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Alerting {
    pub counted: Counted,
    /// Oldest first.
    pub incidents: VecDeque<Incident>,
    pub notify: Notify,
    /// The time of the backup that it was restored from. Earlier requests were another cluster's to judge.
    pub restored_ms: i64,
    /// The Kubernetes Service at each virtual address.
    pub address_names: BTreeMap<IpAddr, String>,
    /// Those that an address had until a time, in Unix nanoseconds.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) former_names: BTreeMap<(IpAddr, i64), String>,
    /// From level 6.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub watched: Option<Watched>,
}

/// How far the watch for incidents has come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watched {
    /// It has judged all requests that began before this time, as far as agents have shipped them.
    pub until_ms: i64,
    /// Its suspicions and proofs of recovery, in a form that only the watch reads.
    pub findings: Bytes,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counted {
    /// The first segment that is not in the counters. `None` until counting has begun.
    pub next_sequence: Option<u64>,
    /// In a form that only the API reads.
    pub counters: Bytes,
    /// They are a backup's, and nothing has been counted since its restore.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_inherited: bool,
}

/// Times are Unix milliseconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Incident {
    /// When it was declared.
    pub id: i64,
    /// When its harm began.
    pub since_ms: i64,
    pub end: Option<Ending>,
    pub charge: Charge,
    pub slow: SlowTraces,
    /// The last that each receiver has accepted, by its number.
    pub told: BTreeMap<u32, Stage>,
    /// From level 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub routing: Option<Routing>,
    /// From level 6: how often it has had news for its receivers, and the last such edition that each has accepted.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub edition: u32,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub told_editions: BTreeMap<u32, u32>,
}

fn is_zero(number: &u32) -> bool {
    *number == 0
}

/// What its notices are routed by. Alertmanager knows an alert by these, so each severity is an alert of its own.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Routing {
    /// The culprit's, when it was declared.
    pub labels: BTreeMap<String, String>,
    /// Its first, and a graver one if it has since reached that.
    pub severities: BTreeSet<Severity>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Severity {
    Warning,
    Critical,
}

impl Severity {
    pub fn word(self) -> &'static str {
        if self == Severity::Critical { "critical" } else { "warning" }
    }
}

impl Charge {
    /// Failures are critical, unless they are only of calls that no request depends on.
    pub fn severity(&self) -> Severity {
        let is_unfelt = !self.harmed.is_empty() && self.harmed.iter().all(|it| it.indicator.ill == Ill::FailedCalls);
        if self.is_failing && !is_unfelt { Severity::Critical } else { Severity::Warning }
    }
}

/// The verdict that declared an incident.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Charge {
    pub service: String,
    pub method: String,
    /// Otherwise requests were only slow.
    pub is_failing: bool,
    pub is_sure: bool,
    pub headline: String,
    pub detail: String,
    pub confined_to: BTreeMap<String, String>,
    pub example: Option<TraceId>,
    /// What must be as usual again before it is over. It is emptied then.
    pub harmed: Vec<Harmed>,
}

/// One figure of some requests.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Indicator {
    pub subject: Subject,
    pub ill: Ill,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Subject {
    /// A service, and its method that users call or that processes messages.
    Entry(Name, Name),
    /// A service, or the address of a peer with no agent. Its methods are kept apart, so that a shift between them is no harm.
    Culprit(String, Option<Name>),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ill {
    /// Users' requests that fail or are overdue. At a culprit, those whose failure began there.
    Failed,
    /// Whether or not any user feels that.
    FailedCalls,
    TurnedDown,
    Refused,
    /// The mean time. At a culprit, its own.
    Slow,
    /// Those that take about an eighth of a second, doubled so often, or longer.
    Stalled(usize),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Harmed {
    pub indicator: Indicator,
    /// Before the incident, for each of so many requests.
    pub usual: f64,
    pub usual_requests: f64,
    /// When it was first seen to have risen, or to go on far lower.
    pub risen_to: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ending {
    /// When its harm ended, or was last seen.
    pub until_ms: i64,
    pub reason: EndReason,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum EndReason {
    AllClear,
    /// Also if another took its place.
    NoLongerSeen,
    /// An operator accepted its harm as usual.
    Closed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    Begun,
    Ended,
}

/// Where an operator wants notices to go.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Notify {
    /// By a number that is never used again.
    pub receivers: BTreeMap<u32, Receiver>,
    /// Where people open the UI.
    pub link: Option<String>,
    last_number: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Receiver {
    Alertmanager(String),
    Webhook(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AlertingCommand {
    /// Replaces the counters that ended before the segment `after`.
    Count {
        after: Option<u64>,
        counted: Counted,
    },
    /// Follows the incident `after`, which may still go on.
    Declare {
        after: Option<i64>,
        incident: Box<Incident>,
    },
    /// Of an incident that goes on.
    Revise {
        id: i64,
        charge: Box<Charge>,
        slow: SlowTraces,
        end: Option<Ending>,
        /// From level 6: its receivers are to be told again.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_news: bool,
    },
    /// One that has ended stays as it is.
    Close {
        id: i64,
        until_ms: i64,
    },
    Told {
        id: i64,
        receiver: u32,
        stage: Stage,
        #[serde(default, skip_serializing_if = "is_zero")]
        edition: u32,
    },
    Notify {
        receivers: Vec<Receiver>,
        link: Option<String>,
    },
    NameAddresses(Vec<(IpAddr, Option<String>)>),
    /// From level 4: the receivers of these numbers stay the same, with their addresses encrypted.
    Encrypt(Vec<(u32, Receiver)>),
    /// From level 6. One from a leader that has been replaced only makes the next judge some time again.
    Watched(Watched),
}

impl Catalog {
    /// Whether this node is the one to oversee.
    pub fn leads(&self) -> bool {
        self.leader() == Some(self.id())
    }

    /// Waits until this node leads, and gives the work up when it no longer does.
    pub async fn while_leading(&self, work: impl Future) {
        let until = async |leads: bool| {
            while self.leads() != leads {
                tokio::time::sleep(LEAD_LOOK_PAUSE).await;
            }
        };
        until(true).await;
        tokio::select! {
            biased;
            () = until(false) => {}
            _ = work => {}
        }
    }
}

impl Receiver {
    pub fn url(&self) -> &str {
        let (Receiver::Alertmanager(url) | Receiver::Webhook(url)) = self;
        url
    }

    pub fn with_url(&self, url: String) -> Receiver {
        match self {
            Receiver::Alertmanager(_) => Receiver::Alertmanager(url),
            Receiver::Webhook(_) => Receiver::Webhook(url),
        }
    }
}

/// Without the rest of its address, which may hold a password or a token.
impl fmt::Display for Receiver {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if let Receiver::Alertmanager(_) = self { "Alertmanager" } else { "the webhook" };
        let url = url::Url::parse(self.url()).ok();
        let host = url.as_ref().map_or("?", |url| &url[url::Position::BeforeHost..url::Position::AfterPort]);
        write!(f, "{kind} at {host}")
    }
}

impl Incident {
    pub fn end_reason(&self) -> Option<EndReason> {
        self.end.map(|end| end.reason)
    }

    /// One that has ended stays as it is.
    fn finish(&mut self, end: Ending) {
        self.slow.start_ns.max = self.end.get_or_insert(end).until_ms * MILLISECOND_NS;
        self.charge.harmed = Vec::new();
    }

    /// Whether a receiver that has not had its end lacks its last edition.
    pub fn has_news_for(&self, receiver: u32) -> bool {
        self.told.get(&receiver) != Some(&Stage::Ended)
            && self.told_editions.get(&receiver).copied().unwrap_or(0) < self.edition
    }

    pub fn stage(&self) -> Stage {
        if self.end.is_some() { Stage::Ended } else { Stage::Begun }
    }
}

impl Alerting {
    pub fn ongoing(&self) -> impl Iterator<Item = &Incident> {
        self.incidents.iter().filter(|incident| incident.end.is_none())
    }

    /// A leader that has been replaced may still propose, so each command says what it builds on.
    pub fn apply(&mut self, command: AlertingCommand) -> Result<(), Rejection> {
        match command {
            AlertingCommand::Count { after, counted } if after == self.counted.next_sequence => self.counted = counted,
            AlertingCommand::Declare { after, incident }
                if after == self.incidents.back().map(|last| last.id)
                    && after < Some(incident.id)
                    && self.ongoing().all(|it| it.charge.service != incident.charge.service) =>
            {
                self.incidents.push_back(*incident);
                let oldest_ended = self.incidents.iter().position(|it| it.end.is_some());
                oldest_ended.filter(|_| self.incidents.len() > INCIDENTS_MAX).map(|index| self.incidents.remove(index));
            }
            AlertingCommand::Count { .. } | AlertingCommand::Declare { .. } => return Err(Rejection::Conflict),
            AlertingCommand::Revise { id, charge, slow, end, is_news } => {
                let incident = self.incidents.iter_mut().rfind(|it| it.id == id && it.end.is_none());
                let incident = incident.ok_or(Rejection::Conflict)?;
                if let Some(Routing { severities, .. }) = &mut incident.routing {
                    severities.insert(charge.severity().max(severities.last().copied().unwrap_or(Severity::Warning)));
                }
                (incident.charge, incident.slow) = (*charge, slow);
                incident.edition += u32::from(is_news);
                end.into_iter().for_each(|end| incident.finish(end));
            }
            AlertingCommand::Close { id, until_ms } => {
                let incident = self.incidents.iter_mut().rfind(|it| it.id == id).ok_or(Rejection::Conflict)?;
                incident.finish(Ending { until_ms, reason: EndReason::Closed });
            }
            AlertingCommand::Told { id, receiver, stage, edition } => {
                let incident = self.incidents.iter_mut().rfind(|it| it.id == id).ok_or(Rejection::Conflict)?;
                let told = incident.told.entry(receiver).or_insert(stage);
                *told = stage.max(*told);
                if incident.told_editions.get(&receiver).copied().unwrap_or(0) < edition {
                    incident.told_editions.insert(receiver, edition);
                }
            }
            AlertingCommand::Watched(watched) => self.watched = Some(watched),
            AlertingCommand::Notify { receivers, link } => self.notify_only(receivers, link),
            AlertingCommand::Encrypt(mut receivers) => {
                receivers.retain(|(number, _)| self.notify.receivers.contains_key(number));
                self.notify.receivers.extend(receivers);
            }
            AlertingCommand::NameAddresses(changes) => {
                for (address, name) in changes {
                    match name {
                        Some(name) => self.address_names.insert(address, name),
                        None => self.address_names.remove(&address),
                    };
                }
            }
        }
        Ok(())
    }

    /// A backup's incidents are its cluster's, which may run on. A restored one lists them up to the backup's time, and tells
    /// nobody of them.
    pub(crate) fn disown_incidents(&mut self, backup_ns: i64) {
        (self.restored_ms, self.watched) = (backup_ns / MILLISECOND_NS, None);
        for incident in &mut self.incidents {
            incident.finish(Ending { until_ms: self.restored_ms, reason: EndReason::NoLongerSeen });
            incident.told = self.notify.receivers.keys().map(|&number| (number, Stage::Ended)).collect();
        }
    }

    /// A receiver that stays is told nothing twice, and a new one nothing of the past. One that replaces another of its kind on
    /// the same host and port, as with a new password or token, is owed what that was.
    fn notify_only(&mut self, wanted: Vec<Receiver>, link: Option<String>) {
        let notify = &mut self.notify;
        let mut removed = Vec::from_iter(notify.receivers.extract_if(.., |_, receiver| !wanted.contains(receiver)));
        for receiver in wanted {
            if !notify.receivers.values().any(|known| *known == receiver) {
                notify.last_number += 1;
                let replaced = removed.extract_if(.., |(_, it)| it.to_string() == receiver.to_string()).next();
                notify.receivers.insert(notify.last_number, receiver);
                // It may be another channel there, so it hears of those that go on in any case.
                for incident in self.incidents.iter_mut().filter(|incident| incident.end.is_some()) {
                    let told = replaced.as_ref().map_or(Some(Stage::Ended), |it| incident.told.get(&it.0).copied());
                    incident.told.extend(told.map(|stage| (notify.last_number, stage)));
                }
            }
        }
        notify.link = link;
        self.incidents.iter_mut().for_each(|it| it.told.retain(|number, _| notify.receivers.contains_key(number)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn declare(after: Option<i64>, id: i64) -> AlertingCommand {
        AlertingCommand::Declare { after, incident: Box::new(Incident { id, ..Incident::default() }) }
    }

    fn end(id: i64) -> AlertingCommand {
        let end = Some(Ending { until_ms: 0, reason: EndReason::AllClear });
        AlertingCommand::Revise { id, charge: Box::default(), slow: SlowTraces::default(), end, is_news: false }
    }

    #[test]
    fn two_leaders_declare_one_incident_and_count_a_segment_once() {
        let count = |after, next| AlertingCommand::Count {
            after,
            counted: Counted { next_sequence: Some(next), ..Counted::default() },
        };
        let mut alerting = Alerting::default();
        let commands =
            [declare(None, 5), declare(None, 6), end(5), end(5), declare(Some(5), 5), count(None, 9), count(None, 7)];
        assert_eq!(commands.map(|it| alerting.apply(it).is_ok()), [true, false, true, false, false, true, false]);
    }

    #[test]
    fn a_restored_cluster_has_nothing_to_follow_or_tell_of_its_backups_incidents() {
        let mut state = crate::State::default();
        let notify = AlertingCommand::Notify { receivers: vec![Receiver::Webhook("a".into())], link: None };
        for command in [notify, declare(None, 1), end(1), declare(Some(1), 2)] {
            state.alerting.apply(command).unwrap();
        }
        state.begin_restore(7, Vec::new());
        assert!(state.alerting.incidents.iter().all(|it| it.end.is_some() && it.told.get(&1) == Some(&Stage::Ended)));
        assert!(state.alerting.apply(declare(Some(2), 3)).is_ok());
    }

    #[test]
    fn a_receiver_with_a_new_password_is_still_owed_its_notices() {
        let notify = |url: &str| AlertingCommand::Notify { receivers: vec![Receiver::Webhook(url.into())], link: None };
        let (mut alerting, told) =
            (Alerting::default(), AlertingCommand::Told { id: 1, receiver: 1, stage: Stage::Begun, edition: 0 });
        for command in [notify("http://u:old@a/"), declare(None, 1), told, end(1), notify("http://u:new@a/")] {
            alerting.apply(command).unwrap();
        }
        assert_eq!(alerting.incidents[0].told, BTreeMap::from([(2, Stage::Begun)]));
    }

    #[test]
    fn one_whose_address_is_encrypted_is_told_nothing_again() {
        let hook = |path: &str| Receiver::Webhook(format!("http://a/{path}"));
        let notify = AlertingCommand::Notify { receivers: vec![hook("token")], link: None };
        let encrypt = AlertingCommand::Encrypt(vec![(1, hook("#1")), (2, hook("#removed"))]);
        let mut alerting = Alerting::default();
        for command in [
            notify,
            declare(None, 1),
            AlertingCommand::Told { id: 1, receiver: 1, stage: Stage::Begun, edition: 0 },
            encrypt,
        ] {
            alerting.apply(command).unwrap();
        }
        assert_eq!(alerting.notify.receivers, BTreeMap::from([(1, hook("#1"))]));
        assert_eq!(alerting.incidents[0].told, BTreeMap::from([(1, Stage::Begun)]));
    }

    #[test]
    fn a_receiver_that_stays_keeps_its_place_and_a_new_one_hears_only_of_the_present() {
        let notify = |urls: &[&str]| AlertingCommand::Notify {
            receivers: urls.iter().map(|url| Receiver::Webhook(url.to_string())).collect(),
            link: None,
        };
        let (mut alerting, told) =
            (Alerting::default(), AlertingCommand::Told { id: 2, receiver: 1, stage: Stage::Begun, edition: 0 });
        for command in [notify(&["a"]), declare(None, 1), end(1), declare(Some(1), 2), told, notify(&["b", "a"])] {
            alerting.apply(command).unwrap();
        }
        let told = alerting.incidents.iter().map(|incident| Vec::from_iter(incident.told.clone()));
        assert_eq!(Vec::from_iter(told), [[(2, Stage::Ended)], [(1, Stage::Begun)]]);
    }
}
