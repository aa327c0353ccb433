//! Bids for all the open requests of a method at once.
//!
//! With no response to land on, what lies ahead of a call is the same whichever request made it. So one pass back from
//! the present and one forward from all arrivals give the belief that each call is some open request's.

use super::bridge::Bridge;
use super::chain::Chain;
use super::sheet::{BLOCK, lanes_above, total};
use super::strand::Way;
use super::web::Web;

/// The weight of a request having gone some way that the chain does not know.
const UNEXPLAINED_WEIGHT: f32 = 1e-3;
/// A call that is worth less than this, against its class's rate, is surely another's.
const WORTH_SHARE_MIN: f32 = 0.01;
/// A crowd that takes more than this, about 50 ms, does not bid.
const STEPS_MAX: u64 = 15_000_000;
const CUTOFF: f32 = 1e-6;
const ONWARD_WEIGHT_MIN: f32 = 1e-15;
/// A layer's sheets for what follows a call, and for what led to it.
const AHEAD: usize = Way::Backward as usize;
const BEHIND: usize = Way::Forward as usize;

impl Bridge {
    /// Adds, by slot, the belief that a call belongs to one of the requests that arrived at these times.
    /// Returns whether it could afford to.
    pub fn follow_crowd(
        &mut self,
        arrivals_ns: &[i64],
        now_ns: i64,
        chain: &Chain,
        web: &mut Web,
        beliefs: &mut [f32],
    ) -> bool {
        self.clear(chain);
        let from_ns = arrivals_ns.iter().copied().min().unwrap_or(now_ns);
        for layer in (0..chain.layers.len()).rev() {
            self.look_ahead(layer, from_ns, now_ns, chain, web);
            if web.steps > STEPS_MAX {
                return false;
            }
        }
        for &arrived_ns in arrivals_ns {
            let first_layers = chain.layers.iter().enumerate().filter(|(_, layer)| layer.opens > 0.0);
            let rows: Vec<_> = first_layers
                .map(|(place, layer)| (place, layer.opens, web.first_calls(arrived_ns, layer.strand)))
                .collect();
            let onward = rows
                .iter()
                .map(|&(layer, opens, row)| opens * total(self.sheets[layer][AHEAD].passed.times(web.rows.run(row))));
            let weight = onward.sum::<f32>() + web.arrival(arrived_ns).waits(now_ns) + UNEXPLAINED_WEIGHT;
            rows.iter().for_each(|&(layer, opens, row)| {
                self.sheets[layer][BEHIND].reached.add(web.rows.run(row), opens / weight)
            });
        }
        for layer in 0..chain.layers.len() {
            self.spread(layer, Way::Forward, now_ns, chain, web, CUTOFF);
            let ([forward, backward], order) =
                (&self.sheets[layer], &web.strands[chain.layers[layer].strand][Way::Forward]);
            for (number, block) in forward.reached.used_blocks() {
                for place in lanes_above(block, 0.0).map(|lane| number * BLOCK + lane) {
                    beliefs[order.calls[place] as usize] += block[place % BLOCK] * backward.passed.get(place);
                }
            }
        }
        true
    }

    /// Weighs the paths from each call of a layer up to the present.
    fn look_ahead(&mut self, layer: usize, from_ns: i64, now_ns: i64, chain: &Chain, web: &mut Web) {
        let own = &chain.layers[layer];
        let responds: f32 = own.responses.iter().map(|exit| exit.probability).sum();
        for place in web.strands[own.strand][Way::Forward].place_from(from_ns)..web.strands[own.strand].len() {
            let order = &web.strands[own.strand][Way::Forward];
            let (twin, worth) = (order.twins[place] as usize, order.worth(place));
            if worth * web.strands[own.strand].rate_per_ns < WORTH_SHARE_MIN {
                continue;
            }
            let mut onward = 1.0;
            if let Some(answer) = web.answers(own.answers).get(twin) {
                onward = responds * answer.waits(now_ns);
                for link in &own.links[Way::Forward as usize] {
                    // A step has a link for each outcome of its call, and waits once.
                    if !web.strands[chain.layers[link.to].strand].failed {
                        onward += link.exit.probability * web.answers(link.answers)[twin].waits(now_ns);
                    }
                    let run = web.neighbours(link.band, Way::Forward, twin);
                    onward += link.exit.probability * total(self.sheets[link.to][AHEAD].passed.times(run));
                }
            }
            if onward > ONWARD_WEIGHT_MIN {
                self.sheets[layer][AHEAD].passed.set(place, onward * worth);
            }
        }
    }
}
