//! From the text that someone gives as an id to its traces, or to why there are none.

use reqpath_platform::question;
use reqpath_records::{Fingerprint, MILLISECOND_NS, Trace, TraceId};
use reqpath_store::{Filter, KeyQuery, Partial};

use super::tally::whole;
use super::{Absence, AbsenceCause, Selection};
use crate::problem::Problem;
use crate::reads::{Unread, shown_bytes};
use crate::sources::Sources;
use crate::status_snapshot::StatusSnapshot;
use crate::text::counted;
use crate::{HashKeys, Period, pasted};

/// Another tracer's id is in each of a request's traces, of which so many are read to find the first.
const PARTS_MAX: usize = 100;

/// What a text stands for.
pub(super) enum Sought {
    /// It holds one of our own ids.
    Trace(Box<Trace>),
    Keys(Vec<Fingerprint>),
}

impl Sources {
    /// The first reading of the text that a stored trace has. If none has any, the text as it is.
    pub(super) async fn sought(&self, text: &str, keys: &HashKeys, unread: &Unread) -> Result<Sought, Problem> {
        if let Some(trace) = self.traces.traces(&pasted::trace_ids(text)).await?.into_iter().next() {
            return Ok(Sought::Trace(Box::new(trace)));
        }
        let (exact, looser) = (keys.of_id(text)?, pasted::looser_readings(text));
        if !looser.is_empty() {
            for keys in [exact.clone()].into_iter().chain(looser.iter().map(|reading| keys.of_spellings(reading))) {
                if self.has_any(&keys, unread).await? {
                    return Ok(Sought::Keys(keys));
                }
            }
        }
        for id in pasted::trace_ids(text) {
            let cause = match self.trace_by_sdk_id(id, &exact, unread).await {
                Ok(Some(trace)) => return Ok(Sought::Trace(Box::new(trace))),
                Ok(None) => continue,
                Err(problem) => problem.error,
            };
            unread.note(Partial { segments_unread: 0, cause });
        }
        Ok(Sought::Keys(exact))
    }

    /// For a request that sent no header, so that only its SDK knew the id. `None` also if some trace has one of the keys.
    async fn trace_by_sdk_id(
        &self,
        id: TraceId,
        keys: &[Fingerprint],
        unread: &Unread,
    ) -> Result<Option<Trace>, Problem> {
        if !self.has_sdk_spans() || (!keys.is_empty() && self.has_any(keys, unread).await?) {
            return Ok(None);
        }
        let spans = self.sent_by_sdks(id).await?.all;
        match self.trace_served_by(&spans).await? {
            None if !spans.is_empty() => Err(Problem::not_found(format!(
                "SDKs sent {} of trace {id}, but no stored request is known to be theirs. They are at /tempo/api/v2/traces/{id}",
                counted(spans.len() as u64, "span"),
            ))),
            found => Ok(found),
        }
    }

    async fn has_any(&self, keys: &[Fingerprint], unread: &Unread) -> Result<bool, Problem> {
        let anywhere = KeyQuery { keys: keys.to_vec(), limit: 1, ..KeyQuery::default() };
        Ok(!self.traces.keyed(&anywhere).await?.noting(unread).is_empty())
    }

    /// By our own id, or else by another tracer's. Room to show it is charged too.
    pub(crate) async fn trace(&self, id: TraceId, keys: &HashKeys) -> Result<Trace, Problem> {
        let trace = question::briefly(self.find_trace(id, keys)).await?;
        question::charge_patiently(shown_bytes(&trace)).await?;
        Ok(trace)
    }

    async fn find_trace(&self, id: TraceId, keys: &HashKeys) -> Result<Trace, Problem> {
        if let Some(trace) = self.traces.trace(id).await? {
            return Ok(trace);
        }
        let (text, unread) = (id.to_string(), Unread::default());
        let why = if keys.is_empty() {
            let now_ns = self.status_snapshot().await?.now_ns;
            Absence::of(&text, None, self.removals(now_ns).all_kept_since_ns(), now_ns)
        } else {
            let query =
                KeyQuery { keys: keys.of_id(&text)?, limit: PARTS_MAX, oldest_first: true, ..KeyQuery::default() };
            let parts = self.traces.keyed(&query).await?.noting(&unread);
            if let Some(first) = parts.into_iter().min_by_key(|part| part.caused_by.is_some()) {
                return Ok(first);
            }
            if let Some(trace) = self.trace_by_sdk_id(id, &[], &unread).await? {
                return Ok(trace);
            }
            unread.refuse()?;
            let (status_snapshot, stored) = tokio::try_join!(self.status_snapshot(), self.stored())?;
            let since_ns = stored.map_or(status_snapshot.now_ns, Period::since_ns).min(status_snapshot.now_ns - 1);
            self.denial(&text, None, Period::around(since_ns, status_snapshot.now_ns), keys, &status_snapshot, &unread)
                .await?
        };
        Err(Problem::not_found(format!("no trace {id} is stored. {}", why.explanation)))
    }

    /// For a search by id that found nothing.
    pub(super) async fn absence(
        &self,
        selection: &Selection,
        filter: &Filter,
        period: Period,
        keys: &HashKeys,
        status_snapshot: &StatusSnapshot,
        unread: &Unread,
    ) -> Result<Absence, Problem> {
        let (id, from_ns) =
            (selection.id.as_deref().unwrap_or_default(), filter.from_ns.filter(|_| selection.since.is_some()));
        let is_narrowed = (Filter { from_ns, keys: Vec::new(), ..filter.clone() }) != Filter::default();
        if is_narrowed && self.has_any(&filter.keys, unread).await? {
            return Ok(Absence::filtered_out());
        }
        Ok(self.denial(id, from_ns, period, keys, status_snapshot, unread).await?.with_hint(id))
    }

    /// An id is denied only if every request that can have had it is stored, with its ids under one of these keys.
    async fn denial(
        &self,
        id: &str,
        asked_from_ns: Option<i64>,
        period: Period,
        keys: &HashKeys,
        status_snapshot: &StatusSnapshot,
        unread: &Unread,
    ) -> Result<Absence, Problem> {
        let kept_since_ns = self.removals(status_snapshot.now_ns).all_kept_since_ns();
        let absence = Absence::of(id, asked_from_ns, kept_since_ns, status_snapshot.now_ns);
        if absence.cause == AbsenceCause::Expired && unread.cause().is_none() {
            return Ok(absence);
        }
        let period = Absence::possible(id, period, status_snapshot.now_ns);
        let kept = Period { since_ms: kept_since_ns.map_or(0, |ns| ns / MILLISECOND_NS), ..period }.overlap(period);
        let unkeyed = match kept.filter(|kept| kept.length_ms() > 0) {
            Some(kept) => self.traces_under_no_own_key(kept, keys, unread).await?,
            None => None,
        };
        let mut causes = status_snapshot.coverage(period, None, unread).partial_because;
        causes.extend(unkeyed.into_iter().chain(status_snapshot.unfinished(period)));
        Ok(if causes.is_empty() { absence } else { Absence::out_of_reach(&causes) })
    }

    /// Says how many there are, if any.
    async fn traces_under_no_own_key(
        &self,
        period: Period,
        keys: &HashKeys,
        unread: &Unread,
    ) -> Result<Option<String>, Problem> {
        let rollup = self.traces.rollup(&whole(period, false)).await?.noting(unread);
        let count =
            |is_own| rollup.key_checks.iter().filter(|it| keys.have(it.0) == is_own).map(|it| it.1).sum::<u64>();
        let (foreign, unknown) = (count(false), rollup.steps[0].traces.saturating_sub(count(true)));
        Ok(match (foreign, unknown) {
            (0, 0) => None,
            (0, _) => Some(format!("the key of the ids is not known for {}", counted(unknown, "trace"))),
            _ => {
                Some(format!("the ids of {} were hashed under another key than this node's", counted(foreign, "trace")))
            }
        })
    }
}
