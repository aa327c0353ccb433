//! Agents that run side by side under one name, as on a cloned machine. Each batch speaks only for its own agent, so it
//! is made to speak for all: it lists the others' open spans too, and its watermark is the slowest one's.

use reqpath_records::{Batch, Span, StreamId};

use super::work::SILENT_AFTER_NS;

/// The linker marks the open requests of any more, as it does those of a silent one.
const AGENTS_MAX: usize = 16;

#[derive(Default)]
pub(super) struct Namesakes {
    /// The latest to be heard is last.
    agents: Vec<Agent>,
    /// One was heard again after another. A restarted agent's streams only follow each other.
    take_turns: bool,
    /// A loss counts until the common watermark has passed it.
    lossy_until_ns: Option<i64>,
}

struct Agent {
    stream: StreamId,
    first_ns: i64,
    watermark_ns: i64,
    open: Vec<Span>,
}

impl Namesakes {
    /// For each of a host's batches, in order.
    pub fn merge(&mut self, stream: StreamId, batch: &mut Batch) {
        let watermark_ns = batch.watermark_ns;
        self.agents.retain(|agent| watermark_ns.abs_diff(agent.watermark_ns) < SILENT_AFTER_NS as u64);
        let before = self.agents.iter().position(|agent| agent.stream == stream).map(|place| {
            // A node that was paused can commit an ended stream's batch long after, but that is from before the others.
            let first_ns = self.agents[place].first_ns;
            let overlaps = |other: &Agent| other.first_ns < watermark_ns && first_ns < other.watermark_ns;
            self.take_turns |= self.agents[place + 1..].iter().any(overlaps);
            self.agents.remove(place)
        });
        self.agents.drain(..self.agents.len().saturating_sub(AGENTS_MAX - 1));
        self.take_turns &= !self.agents.is_empty();
        // Copying the list is wasted on the usual host, whose agent is alone.
        let open = if self.agents.is_empty() { Vec::new() } else { batch.open.clone() };
        let first_ns = before.map_or(watermark_ns, |agent| agent.first_ns);
        let agent = (!batch.last).then_some(Agent { stream, first_ns, watermark_ns, open });
        if self.take_turns {
            self.lossy_until_ns = self.lossy_until_ns.max(batch.lossy.then_some(watermark_ns));
            batch.last = false;
            for other in &self.agents {
                batch.open.extend_from_slice(&other.open);
                batch.watermark_ns = batch.watermark_ns.min(other.watermark_ns);
            }
        }
        batch.lossy |= self.lossy_until_ns.is_some();
        self.lossy_until_ns.take_if(|until_ns| !self.take_turns || *until_ns <= batch.watermark_ns);
        self.agents.extend(agent);
    }
}

#[cfg(test)]
mod tests {
    use reqpath_link::{HostLinker, Library, Options};
    use reqpath_records::{Fragment, Instance, Kind, MILLISECOND_NS, SpanId};

    use super::*;
    use crate::linking::tests::call;

    const START_MS: i64 = 1_000_000;

    /// One request at a time, of 730 ms with eight calls.
    fn spans(agent: u64) -> Vec<Span> {
        let instance = Instance::named("host", "shop", &format!("shop-{agent}"));
        let span = |number: i64, kind, from_ms: i64, length_ms: i64| {
            let start_ns = (START_MS + agent as i64 * 37 + from_ms) * MILLISECOND_NS;
            let (id, end_ns) = (SpanId(agent << 32 | number as u64), Some(start_ns + length_ms * MILLISECOND_NS));
            Span { id, instance, kind, start_ns, end_ns, error: Some(false), status: 200, ..call(number as u64) }
        };
        let request = move |number: i64| {
            let calls = (0..8).map(move |it| span(9 * number + it + 1, Kind::Client, number * 740 + 1 + it * 91, 90));
            calls.chain([span(9 * number, Kind::Server, number * 740, 730)])
        };
        (0..40).flat_map(request).collect()
    }

    fn batch(agent: u64, number: i64) -> Batch {
        let watermark_ns = (START_MS + number * 250 + agent as i64 * 100) * MILLISECOND_NS;
        let (mut batch, period) = (Batch::empty("host".into(), watermark_ns), -250 * MILLISECOND_NS..0);
        for span in spans(agent) {
            if period.contains(&(span.last_ns() - watermark_ns)) {
                batch.spans.push(span);
            } else if span.start_ns < watermark_ns && span.last_ns() >= watermark_ns {
                batch.open.push(Span { end_ns: None, ..span });
            }
        }
        batch
    }

    /// How many requests have all their calls, how many others are marked, and how many are neither.
    fn link(ahead_ms: i64, batches_per_step: usize) -> [usize; 3] {
        let (mut namesakes, mut counts) = (Namesakes::default(), [0; 3]);
        let mut linker = HostLinker::new("host".into(), Options::default());
        let batches = Vec::from_iter((0..140).flat_map(|number| [(0, number), (1, number)]).map(|(agent, number)| {
            let (mut batch, ahead_ns) = (batch(agent, number), agent as i64 * ahead_ms * MILLISECOND_NS);
            batch.watermark_ns += ahead_ns;
            for span in batch.spans.iter_mut().chain(&mut batch.open) {
                (span.start_ns, span.end_ns) = (span.start_ns + ahead_ns, span.end_ns.map(|ns| ns + ahead_ns));
            }
            namesakes.merge(StreamId(agent), &mut batch);
            batch
        }));
        for linked in batches.chunks(batches_per_step).map(|step| linker.step(step, &Library::default())) {
            for fragment in &linked.fragments {
                let Fragment::Request { request, calls, .. } = fragment else { continue };
                counts[if linked.robbed.contains(&request.id) { 1 } else { 2 * usize::from(calls.len() < 8) }] += 1;
            }
        }
        counts
    }

    #[test]
    fn two_agents_under_one_name_keep_their_requests_whole() {
        for batches_per_step in [1, 2, 3, 8] {
            let [whole, _, wrong] = link(0, batches_per_step);
            assert!(whole >= 78 && wrong == 0, "{whole} are whole, and {wrong} lack calls unmarked");
        }
    }

    #[test]
    fn their_requests_are_whole_or_marked_however_far_their_clocks_are_apart() {
        for ahead_ms in [-60_000, -3000, 400, 3000, 6400, 60_000] {
            let counts = [1, 2, 3, 8].map(|batches_per_step| link(ahead_ms, batches_per_step));
            assert!(counts.iter().all(|&[.., wrong]| wrong == 0), "{ahead_ms} ms: {counts:?}");
        }
    }

    #[test]
    fn a_restart_and_a_belated_batch_are_left_as_they_are() {
        let mut namesakes = Namesakes::default();
        for (stream, number) in [(1, 0), (1, 1), (2, 4), (2, 5), (3, 7), (3, 8), (1, 2), (3, 9)] {
            let mut merged = batch(0, number);
            namesakes.merge(StreamId(stream), &mut merged);
            assert_eq!(merged, batch(0, number));
        }
    }
}
