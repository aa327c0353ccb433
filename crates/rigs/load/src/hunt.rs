//! Looks for spans that belong with the sample and are not in it.
//!
//! A lost call looks just like one that was linked to another request. But a span lies inside its trace's root, so the
//! traces through its instance at that time must have it.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::SliceRandom;
use reqpath_api::v1::Selection;
use reqpath_api::{Length, Moment};
use reqpath_records::{MILLISECOND_NS, REQUEST_NS_MAX, Span, SpanId};
use reqpath_score::Share;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::hit::Hit;
use crate::nodes::Nodes;
use crate::seen::{claim, is_late};
use crate::timeliness::SHIFT_NS_MAX;

const HUNTS_AT_ONCE: usize = 16;
const HUNTS_MAX: usize = 3000;
const HUNTS_FOR_EACH_ROLE: u64 = 10;
/// No more hunts are begun after this long, if that many were made. A slow cluster cannot shirk sooner.
const HUNT_FOR: Duration = Duration::from_secs(5);
const HUNTS_MIN: usize = 64;
/// Roots that began between two of these times before a span are fetched together, and only if they lasted that long.
const AGES_MS: [i64; 6] = [0, 100, 1000, 2500, 6000, REQUEST_NS_MAX / MILLISECOND_NS];
/// If none of n spans is lost, then with 95% confidence fewer than this many in n are.
pub const RULE_OF_THREE: f64 = 3.0;

/// Each role has its turn among the first hunts, so that a rare one is not passed over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Request,
    Call,
    Callee,
    BackgroundCall,
    DetachedCall,
    AbandonedCallee,
}

#[derive(Clone, Copy, Debug)]
pub struct Absent {
    pub span: Span,
    pub parent: Option<SpanId>,
    pub role: Role,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, derive_more::AddAssign)]
pub struct Hunts {
    pub absent: u64,
    /// Of those that were looked for.
    pub found: Share,
    /// How many of the others may be lost, with 95% confidence, if all are of the role that was hunted least.
    pub doubtful: f64,
}

/// The trace that has a span.
#[derive(Clone, Copy, Debug)]
pub struct Found {
    pub hit: Hit,
    pub is_late: bool,
}

/// Takes each span with its start in cluster time. Also returns those that it looked for.
pub async fn hunt(nodes: Nodes, mut absent: Vec<(Absent, i64)>) -> Result<(Hunts, Vec<(Absent, Option<Found>)>)> {
    absent.shuffle(&mut rand::rng());
    let mut by_role = BTreeMap::<Role, Share>::new();
    let mut turn = |role| {
        let hunted = by_role.entry(role).or_default();
        hunted.of += 1;
        hunted.of.min(HUNTS_FOR_EACH_ROLE + 1)
    };
    let mut order = Vec::from_iter(absent.iter().map(|it| (turn(it.0.role), it)));
    order.sort_by_key(|(turn, _)| *turn);
    let (began, order) = (Instant::now(), Vec::from_iter(order.into_iter().take(HUNTS_MAX).map(|(_, it)| *it)));
    let outcomes: Vec<(Absent, Option<Found>)> = stream::iter(order.into_iter().enumerate())
        .take_while(|(number, _)| std::future::ready(*number < HUNTS_MIN || began.elapsed() < HUNT_FOR))
        .map(|(_, (absent, start_ns))| {
            let hunting = tokio::spawn(find(nodes.clone(), absent.span, start_ns));
            async move { anyhow::Ok((absent, hunting.await??)) }
        })
        .buffer_unordered(HUNTS_AT_ONCE)
        .try_collect()
        .await?;
    outcomes.iter().for_each(|(absent, _)| by_role.entry(absent.role).or_default().hits += 1);
    let doubtful = |hunted: &Share| (hunted.of - hunted.hits) as f64 * (RULE_OF_THREE / hunted.hits as f64).min(1.0);
    let hunts = Hunts {
        absent: absent.len() as u64,
        found: outcomes.iter().map(|(_, found)| found.is_some()).collect(),
        doubtful: by_role.values().map(doubtful).fold(0.0, f64::max),
    };
    Ok((hunts, outcomes))
}

async fn find(nodes: Nodes, span: Span, start_ns: i64) -> Result<Option<Found>> {
    let likely = AGES_MS.windows(2).map(|ages_ms| {
        let [least_ns, most_ns] = [ages_ms[0], ages_ms[1]].map(|ms| ms * MILLISECOND_NS);
        let until_ns = if least_ns == 0 { start_ns + SHIFT_NS_MAX } else { start_ns - least_ns };
        (start_ns - most_ns..until_ns, Some(Length(least_ns * 9 / 10)))
    });
    // Clocks may be far off, and a root may have no end.
    let anywhere = (start_ns - REQUEST_NS_MAX..start_ns + SHIFT_NS_MAX, None);
    for (times_ns, min_duration) in likely.chain([anywhere]).collect::<Vec<_>>() {
        let mut selection = Selection {
            since: Some(Moment::UnixNs(times_ns.start)),
            until: Some(Moment::UnixNs(times_ns.end)),
            instance: Some(span.instance.name().to_string()),
            service: Some(span.instance.service().to_string()),
            method: Some(span.method.to_string()),
            min_duration,
            ..Selection::default()
        };
        loop {
            let page = nodes.export(&selection).await?;
            for trace in page.traces_naming(span.id) {
                let trace = trace?;
                if trace.spans.iter().any(|placed| claim(&placed.span) == claim(&span)) {
                    return Ok(Some(Found { hit: Hit::of(&trace), is_late: is_late(&trace) }));
                }
            }
            if page.caught_up {
                break;
            }
            selection.after = Some(page.next);
        }
    }
    Ok(None)
}

impl fmt::Display for Hunts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (absent, Share { hits, of }) = (self.absent, self.found);
        write!(f, "{absent} spans are not with their true traces; {hits} of {of} were found elsewhere")
    }
}
