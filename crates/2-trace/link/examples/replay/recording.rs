//! Spans with their true parents, by host.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use reqpath_records::{Batch, Facts, Kind, Name, Record, SECOND_NS, Span, SpanId, files};
use reqpath_score::Truth;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

const PAGE_SPANS: usize = 4096;
/// A span whose end was never seen stays open for this long.
const ENDLESS_OPEN_NS: i64 = 2 * SECOND_NS;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Answer {
    pub parent: Option<SpanId>,
    /// False if its parent was not recorded.
    pub is_judged: bool,
    pub is_in_incident: bool,
    pub has_failed: bool,
}

pub struct Host {
    pub name: Name,
    /// In order of end. Each one's ordinal is its place.
    pub spans: Vec<Span>,
    pub answers: Vec<Answer>,
}

pub struct Recording {
    pub hosts: Vec<Host>,
}

/// Each host's spans as encoded batches.
type Packed = Vec<(Vec<Vec<u8>>, Vec<Answer>)>;

fn closes_ns(span: &Span) -> i64 {
    span.end_ns.map_or(span.start_ns + ENDLESS_OPEN_NS, |_| span.last_ns())
}

impl Recording {
    pub fn read(path: &Path) -> Result<Self> {
        let mut hosts = if path.is_dir() { read_folder(path)? } else { read_packed(path)? };
        for host in &mut hosts {
            host.spans.iter_mut().zip(0..).for_each(|(span, ordinal)| span.ordinal = ordinal);
        }
        Ok(Recording { hosts })
    }

    pub fn pack(&self, path: &Path) -> Result<()> {
        let pack = |host: &Host| {
            let encode = |page: &[Span]| Batch { spans: page.to_vec(), ..Batch::empty(host.name, 0) }.encode().to_vec();
            (host.spans.chunks(PAGE_SPANS).map(encode).collect(), host.answers.clone())
        };
        Ok(std::fs::write(path, postcard::to_stdvec(&self.hosts.iter().map(pack).collect::<Packed>())?)?)
    }

    pub fn first_ns(&self) -> i64 {
        self.hosts.iter().flat_map(|host| &host.spans).map(|span| span.start_ns).min().unwrap_or(0)
    }

    pub fn select_processes(&mut self, with: &[String], without: &[String]) {
        let has_any = |span: &Span, parts: &[String]| parts.iter().any(|it| span.instance.name().as_str().contains(it));
        self.retain(|span| (with.is_empty() || has_any(span, with)) && !has_any(span, without));
    }

    pub fn cut(&mut self, until_ns: i64) {
        self.retain(|span| span.start_ns < until_ns);
    }

    fn retain(&mut self, is_wanted: impl Fn(&Span) -> bool) {
        for Host { spans, answers, .. } in &mut self.hosts {
            (*spans, *answers) =
                spans.iter().zip(&*answers).filter(|it| is_wanted(it.0)).map(|it| (*it.0, *it.1)).unzip();
            spans.iter_mut().zip(0..).for_each(|(span, ordinal)| span.ordinal = ordinal);
        }
        self.hosts.retain(|host| !host.spans.is_empty());
    }

    pub fn select(&mut self, services: &[String], keeps_evidence: bool) {
        let is_wanted = |span: &Span| services.iter().any(|part| span.instance.service().as_str().contains(part));
        self.hosts.retain(|host| services.is_empty() || host.spans.iter().any(is_wanted));
        for span in self.hosts.iter_mut().flat_map(|host| &mut host.spans).filter(|_| !keeps_evidence) {
            *span = Span {
                req_bytes: 0,
                resp_bytes: 0,
                thread: 0,
                end_thread: 0,
                shares: None,
                facts: Facts::default(),
                ..*span
            };
        }
    }
}

fn read_packed(path: &Path) -> Result<Vec<Host>> {
    let packed: Packed = postcard::from_bytes(&std::fs::read(path).with_context(|| path.display().to_string())?)?;
    let unpack = |(pages, answers): (Vec<Vec<u8>>, Vec<Answer>)| {
        let mut spans = Vec::with_capacity(answers.len());
        for page in pages {
            spans.extend(Batch::decode_stored(&page)?.spans);
        }
        Ok(Host { name: spans[0].instance.host(), spans, answers })
    };
    packed.into_iter().map(unpack).collect()
}

fn file_in(folder: &Path, name: &str) -> PathBuf {
    let compressed = ["gz", "zst"].map(|ending| folder.join(format!("{name}.{ending}")));
    compressed.into_iter().find(|path| path.exists()).unwrap_or(folder.join(name))
}

fn read_folder(folder: &Path) -> Result<Vec<Host>> {
    let mut by_host = BTreeMap::<Name, Vec<Span>>::new();
    for line in files::read_lines::<Record>(&file_in(folder, "spans.jsonl"))? {
        let span = line?.1.span;
        by_host.entry(span.instance.host()).or_default().push(span);
    }
    let recorded: FxHashSet<SpanId> = by_host.values().flatten().map(|span| span.id).collect();
    let mut answers = FxHashMap::default();
    for line in files::read_lines::<Truth>(&file_in(folder, "truth.jsonl"))? {
        let Truth { id, parent, tags, .. } = line?.1;
        let has_tag = |wanted: &str| tags.iter().any(|tag| tag.as_str() == wanted);
        let is_judged = !has_tag("hidden-parent") && parent.is_none_or(|parent| recorded.contains(&parent));
        answers.insert(
            id,
            Answer { parent, is_judged, is_in_incident: has_tag("incident"), has_failed: has_tag("failed") },
        );
    }
    let unknown = Answer { parent: None, is_judged: false, is_in_incident: false, has_failed: false };
    let host = |(name, mut spans): (Name, Vec<Span>)| {
        spans.sort_by_key(closes_ns);
        let answer = |span: &Span| {
            let answer = answers.get(&span.id).map_or(unknown, |it| *it);
            Answer { is_judged: answer.is_judged && span.kind == Kind::Client, ..answer }
        };
        Host { name, answers: spans.iter().map(answer).collect(), spans }
    };
    Ok(by_host.into_iter().map(host).collect())
}

impl Host {
    /// What a prompt agent would have shipped.
    pub fn batches(&self, from_ns: i64, batch_ns: i64) -> Vec<Batch> {
        let place = |time_ns: i64| ((time_ns - from_ns) / batch_ns) as usize;
        let count = self.spans.last().map_or(0, |span| place(closes_ns(span) + 2 * SECOND_NS)) as i64;
        let mut batches: Vec<Batch> =
            (1..=count).map(|end| Batch::empty(self.name, from_ns + end * batch_ns)).collect();
        for span in &self.spans {
            let open = span.reopened();
            batches[place(span.start_ns)..place(closes_ns(span))].iter_mut().for_each(|batch| batch.open.push(open));
            batches[place(closes_ns(span))].spans.push(*span);
        }
        batches.iter_mut().for_each(|batch| batch.open.sort_by_key(|span| span.start_ns));
        batches.last_mut().into_iter().for_each(|batch| batch.last = true);
        batches
    }
}
