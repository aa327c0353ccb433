//! The leader's task: tells each receiver of each incident's beginning and end, and of news in between.
//!
//! The catalog records a notice once it is accepted. If the leader dies between the two, the next sends it again, with
//! the same key.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use reqpath_api::v1::IncidentView;
use reqpath_catalog::{Alerting, AlertingCommand, Catalog, Command, Incident, Receiver, Severity, Stage, State};
use reqpath_platform::owned;
use reqpath_records::MILLISECOND_NS;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::{Courier, Message, overflow, service_labels};

const LOOK_PAUSE: Duration = Duration::from_millis(250);
const RETRY_PAUSE_MIN: Duration = Duration::from_secs(1);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(8);
/// Alertmanager forgets its alerts when it restarts, and wants them repeated. That sends no second notification.
const REPEAT_AFTER: Duration = Duration::from_secs(30);
/// An alert that is not repeated ends by itself after this long, as when the cluster is gone.
const ALERT_LIFE_MS: i64 = 3_600_000;
/// A receiver that was down for longer is spared what has ended meanwhile.
pub(super) const STALE_AFTER_MS: i64 = 24 * 3_600_000;

/// An incident's id and a receiver's number.
type Route = (i64, u32);

/// Each incident has its own task for each receiver, so that neither a dead receiver nor a refused notice holds up another.
pub(super) async fn keep_telling(catalog: Catalog, courier: Arc<dyn Courier>) -> Infallible {
    let (mut tasks, mut running) = (JoinSet::new(), BTreeMap::new());
    loop {
        let routes = catalog.read(|state| {
            let Alerting { incidents, notify, .. } = &state.alerting;
            let all = incidents.iter().flat_map(|it| notify.receivers.keys().map(move |&number| (it, (it.id, number))));
            let open = all.filter(|&(it, route)| it.end.is_none() || due(state, route, true).is_some());
            BTreeSet::from_iter(open.map(|(_, route)| route))
        });
        let removed = running.extract_if(.., |route, _| !routes.contains(route));
        removed.for_each(|(_, task): (Route, tokio::task::AbortHandle)| task.abort());
        while tasks.try_join_next().is_some() {}
        running.retain(|_, task| !task.is_finished());
        for route in routes {
            running.entry(route).or_insert_with(|| tasks.spawn(owned(serve(catalog.clone(), courier.clone(), route))));
        }
        sleep(LOOK_PAUSE).await;
    }
}

async fn serve(catalog: Catalog, courier: Arc<dyn Courier>, route: Route) -> Infallible {
    // A new leader cannot know when the last repeat went out.
    let (mut told_at, mut retry_pause) = (None::<Instant>, RETRY_PAUSE_MIN);
    loop {
        let repeats = told_at.is_none_or(|it| it.elapsed() > REPEAT_AFTER);
        if let Some(receiver) = catalog.read(|state| due(state, route, repeats).map(|it| it.1.clone())) {
            if let Err(cause) = tell(&catalog, &*courier, route, &receiver, repeats).await {
                tracing::warn!("a notice to {receiver} will be sent again: {cause}");
                sleep(retry_pause).await;
                retry_pause = RETRY_PAUSE_MAX.min(2 * retry_pause);
                continue;
            }
            (told_at, retry_pause) = (Some(Instant::now()), RETRY_PAUSE_MIN);
        }
        sleep(LOOK_PAUSE).await;
    }
}

/// The notice that the receiver lacks. An end never comes without its beginning.
fn due(state: &State, (id, number): Route, repeats: bool) -> Option<(&Incident, &Receiver, Stage)> {
    let (Alerting { incidents, notify, .. }, now_ms) = (&state.alerting, state.now().time_ns / MILLISECOND_NS);
    let incident = &incidents[incidents.binary_search_by_key(&id, |it| it.id).ok()?];
    let receiver = notify.receivers.get(&number)?;
    // Services can join the incident of all further ones at every look.
    let (has_news, is_urgent) = (incident.has_news_for(number), repeats || !overflow::is_one(&incident.charge));
    let stage = match (incident.told.get(&number), incident.end) {
        (_, Some(end)) if now_ms - end.until_ms > STALE_AFTER_MS => return None,
        (None, _) => Stage::Begun,
        (Some(Stage::Begun), end) if has_news && (is_urgent || end.is_some()) => Stage::Begun,
        (Some(Stage::Begun), None) if repeats && matches!(receiver, Receiver::Alertmanager(_)) => Stage::Begun,
        (Some(Stage::Begun), Some(_)) => Stage::Ended,
        (Some(_), _) => return None,
    };
    Some((incident, receiver, stage))
}

async fn tell(
    catalog: &Catalog,
    courier: &dyn Courier,
    route: Route,
    receiver: &Receiver,
    repeats: bool,
) -> Result<(), String> {
    // A leader that has been replaced does not get past this with what it knew before.
    catalog.barrier().await.map_err(|cause| cause.to_string())?;
    let due = catalog.read(|state| due(state, route, repeats).map(|(incident, _, stage)| (incident.clone(), stage)));
    let Some((incident, stage)) = due.filter(|_| catalog.leads()) else { return Ok(()) };
    let own_url = |state: &State| state.roster.nodes().get(&catalog.id()).map(|node| node.url.clone());
    let link = catalog.read(|state| state.alerting.notify.link.clone().or_else(|| own_url(state)));
    let notice = Notice {
        incident: IncidentView::of(&incident),
        severities: incident.routing.iter().flat_map(|it| &it.severities).copied().collect(),
        stage,
        edition: incident.edition,
        link: link.unwrap_or_default(),
        cluster: catalog.cluster_id(),
        now_ms: catalog.now_ns() / MILLISECOND_NS,
    };
    courier.deliver(notice.message(&receiver.with_url(courier.address(receiver.url())?))).await?;
    if incident.told.get(&route.1) < Some(&stage) || incident.has_news_for(route.1) {
        let told = AlertingCommand::Told { id: incident.id, receiver: route.1, stage, edition: incident.edition };
        catalog.propose(Command::Alerting(told)).await.map_err(|cause| cause.to_string())?;
    }
    Ok(())
}

struct Notice {
    incident: IncidentView,
    severities: Vec<Severity>,
    stage: Stage,
    edition: u32,
    link: String,
    cluster: u64,
    now_ms: i64,
}

fn time(unix_ms: i64) -> String {
    Timestamp::from_millisecond(unix_ms).unwrap_or_default().to_string()
}

impl Notice {
    fn message(&self, receiver: &Receiver) -> Message {
        match receiver {
            Receiver::Alertmanager(url) => {
                let url = url.trim_end_matches('/').trim_end_matches("/api/v2/alerts");
                Message { url: format!("{url}/api/v2/alerts"), idempotency_key: None, body: self.alerts() }
            }
            Receiver::Webhook(url) => {
                let is_update = self.stage == Stage::Begun && self.edition > 0;
                let edition = if is_update { format!("-{}", self.edition) } else { String::new() };
                let key = format!("{:x}-{}-{}{edition}", self.cluster, self.incident.id, self.status());
                Message { url: url.clone(), idempotency_key: Some(key), body: self.webhook() }
            }
        }
    }

    fn status(&self) -> &'static str {
        if self.stage == Stage::Begun { "firing" } else { "resolved" }
    }

    fn overview(&self) -> String {
        let until = self.incident.until_ms.map_or(String::new(), |until_ms| format!("&until={}", time(until_ms)));
        format!("{}/#/?since={}{until}", self.link.trim_end_matches('/'), time(self.incident.since_ms))
    }

    fn example(&self) -> Option<String> {
        self.incident.example.map(|id| format!("{}/#/trace/{id}", self.link.trim_end_matches('/')))
    }

    /// An incident from before level 5 has no severity.
    fn alerts(&self) -> Value {
        let unrated = self.severities.is_empty().then_some(None);
        self.severities.iter().copied().map(Some).chain(unrated).map(|severity| self.alert(severity)).collect()
    }

    /// Alertmanager knows an alert by its labels, so none of them may change during an incident.
    fn alert(&self, severity: Option<Severity>) -> Value {
        let (incident, now_ms) = (&self.incident, self.now_ms);
        let ends_ms = if self.stage == Stage::Ended { incident.until_ms } else { None };
        let confined_to = incident.confined_to.iter().map(|(key, value)| format!("{key}={value}"));
        let own = [
            ("alertname", "ReqpathIncident".into()),
            ("cluster_id", format!("{:x}", self.cluster)),
            ("incident", incident.id.to_string()),
            ("service", incident.service.clone()),
        ];
        let own = own.into_iter().chain(severity.map(|it| ("severity", it.word().into())));
        let mut labels = service_labels::for_prometheus(&incident.labels);
        labels.extend(own.map(|(key, value)| (key.into(), value)));
        json!({
            "labels": labels,
            "annotations": {
                "summary": incident.headline,
                "description": incident.detail,
                "mood": incident.mood,
                "confined_to": Vec::from_iter(confined_to).join(" "),
                "link": self.overview(),
                "example": self.example().unwrap_or_default(),
            },
            "startsAt": time(incident.since_ms),
            "endsAt": time(ends_ms.unwrap_or(now_ms + ALERT_LIFE_MS).max(incident.since_ms)),
            "generatorURL": self.overview(),
        })
    }

    /// Chat services show `text`, and take `<` and `&` for markup.
    fn webhook(&self) -> Value {
        let opening = match (self.stage, self.incident.all_clear) {
            (Stage::Begun, _) => "",
            (Stage::Ended, true) => "Over: ",
            _ if self.incident.closed => "Closed: ",
            (Stage::Ended, false) => "No longer seen: ",
        };
        let headline = self.incident.headline.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
        json!({
            "status": self.status(),
            "text": format!("{opening}{headline}. {}", self.overview()),
            "link": self.overview(),
            "example_link": self.example(),
            "incident": self.incident,
        })
    }
}
