//! Sums over all the paths of a closed request, by working from both its ends to a moment in the middle.
//!
//! Paths multiply at each step, so two halves cost about the root of the whole. Every path has exactly one call that is
//! the first to end after that moment, and the halves meet there.

use super::chain::Chain;
use super::gap::Row;
use super::sheet::{BLOCK, Sheet, lanes_above, product, total};
use super::strand::Way;
use super::web::Web;
use crate::belief::event::Event;

/// Lighter weights would slow the processor down, and mean nothing.
const WEIGHT_MIN: f32 = 1e-20;
/// Going back, a call may stand at any depth of a loop, so that half is made the shorter.
const FORWARD_SHARE: f32 = 0.55;
/// A layer's cutoff goes by its own weight, or by this share of that of a layer that leads to it.
const INHERITED_SHARE: f32 = 0.1;

/// For one layer and one way.
#[derive(Default)]
pub struct Sheets {
    /// The weight of the paths up to each call, not counting its worth, in the order in which the way meets calls.
    pub reached: Sheet,
    /// With its worth, for the calls that the way went on from, in the other order.
    pub passed: Sheet,
    /// What its cutoff is a share of.
    heaviest: f32,
}

/// A call at which the halves meet.
pub struct Meeting {
    pub layer: usize,
    /// In order of start.
    pub place: usize,
    pub weight: f64,
}

#[derive(Default)]
pub struct Bridge {
    /// By layer and way.
    pub sheets: Vec<[Sheets; 2]>,
    /// By layer and way: the gaps from the request's arrival, and to its response.
    pub ends: Vec<[Option<Row>; 2]>,
    pub meetings: Vec<Meeting>,
    /// A buffer: the calls to go on from, and their weights.
    onward: Vec<(usize, f32)>,
}

impl Bridge {
    pub fn resize(&mut self, layers: usize, calls: usize) {
        self.sheets.resize_with(layers, Default::default);
        for Sheets { reached, passed, .. } in self.sheets.as_flattened_mut() {
            reached.resize(calls);
            passed.resize(calls);
        }
    }

    pub fn clear(&mut self, chain: &Chain) {
        for sheets in self.sheets[..chain.layers.len()].as_flattened_mut() {
            sheets.reached.clear();
            sheets.passed.clear();
            sheets.heaviest = 0.0;
        }
    }

    /// Paths lighter than `cutoff` times those of their layer are dropped.
    pub fn build(&mut self, request: &Event, chain: &Chain, web: &mut Web, cutoff: f32) {
        self.clear(chain);
        self.begin(request, chain, web);
        let middle_ns = request.start_ns + ((request.end_ns - request.start_ns) as f32 * FORWARD_SHARE) as i64;
        // The response must answer a return after it.
        let middle_ns = web.model.spells.earliest_answered_ns(request.end_ns).map_or(middle_ns, |ns| ns.min(middle_ns));
        for layer in 0..chain.layers.len() {
            self.spread(layer, Way::Forward, middle_ns, chain, web, cutoff);
        }
        for layer in (0..chain.layers.len()).rev() {
            self.spread(layer, Way::Backward, middle_ns, chain, web, cutoff);
        }
        self.meet(middle_ns, chain, web);
    }

    fn begin(&mut self, request: &Event, chain: &Chain, web: &mut Web) {
        self.ends.clear();
        for (place, (layer, [forward, backward])) in chain.layers.iter().zip(&mut self.sheets).enumerate() {
            let responds = layer.responses[usize::from(request.failed)].probability;
            let is_alike = |earlier: &usize| chain.layers[*earlier].strand == layer.strand;
            let known_last = (0..place).filter(is_alike).find_map(|earlier| self.ends[earlier][1]);
            let first = (layer.opens > 0.0).then(|| web.first_calls(request.start_ns, layer.strand));
            let last =
                (responds > 0.0).then(|| known_last.unwrap_or_else(|| web.last_calls(request.end_ns, layer.answers)));
            first.into_iter().for_each(|row| forward.reached.add(web.rows.run(row), layer.opens));
            last.into_iter().for_each(|row| backward.reached.add(web.rows.run(row), responds));
            self.ends.push([first, last]);
        }
    }

    /// Carries a layer's weights on to the next layers, for the calls that lie wholly on this way's side.
    pub fn spread(&mut self, layer: usize, way: Way, middle_ns: i64, chain: &Chain, web: &mut Web, cutoff: f32) {
        let (strand, links) = (&web.strands[chain.layers[layer].strand], &chain.layers[layer].links[way as usize]);
        let Sheets { reached, passed, heaviest } = &mut self.sheets[layer][way as usize];
        let order = &strand[way];
        let weighed = || reached.used_blocks().map(|(number, block)| (number, product(block, &order.worths[number])));
        let heaviest = heaviest.max(total(weighed().map(|(_, block)| block)));
        if links.is_empty() || heaviest == 0.0 {
            return;
        }
        let (middle, weight_min) = (strand[way.reversed()].place_from(middle_ns), (cutoff * heaviest).max(WEIGHT_MIN));
        self.onward.clear();
        for (number, block) in weighed() {
            web.steps += 2;
            for lane in lanes_above(&block, weight_min) {
                let twin = order.twins[number * BLOCK + lane] as usize;
                if (twin < middle) == (way == Way::Forward) {
                    passed.set(twin, block[lane]);
                    self.onward.push((twin, block[lane]));
                }
            }
        }
        for link in links {
            let next = &mut self.sheets[link.far_end(way)][way as usize];
            next.heaviest = next.heaviest.max(INHERITED_SHARE * heaviest);
            for &(place, weight) in &self.onward {
                let run = web.neighbours(link.band, way, place);
                next.reached.add(run, weight * link.exit.probability);
            }
        }
    }

    fn meet(&mut self, middle_ns: i64, chain: &Chain, web: &mut Web) {
        self.meetings.clear();
        for (layer, [forward, backward]) in self.sheets[..chain.layers.len()].iter().enumerate() {
            let strand = &web.strands[chain.layers[layer].strand];
            let (order, middle) = (&strand[Way::Forward], strand[Way::Backward].place_from(middle_ns));
            for (number, block) in forward.reached.used_blocks() {
                web.steps += 4;
                for place in lanes_above(block, 0.0).map(|lane| number * BLOCK + lane) {
                    let twin = order.twins[place] as usize;
                    let onward = backward.reached.get(twin);
                    if onward > 0.0 && twin >= middle {
                        let weight =
                            f64::from(block[place % BLOCK]) * f64::from(order.worth(place)) * f64::from(onward);
                        self.meetings.push(Meeting { layer, place, weight });
                    }
                }
            }
        }
    }
}
