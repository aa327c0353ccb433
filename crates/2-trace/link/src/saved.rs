//! Learned models as bytes: a version; the search's models, their timers, fixed delays and idle times; an unused list;
//! whether the host has had an anchor; the flow's models; which of the search's were in a haze; and a checksum of all that.

use reqpath_records::Instance;

use crate::flow;
use crate::learned::Learned;
use crate::model::Model;
use crate::model::delays::Delays;
use crate::timers::beat::Beats;

const VERSION: u8 = 3;

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error("saved models have version {0}, and this program reads version {VERSION}")]
    Version(u8),
    #[error("saved models are damaged")]
    Damaged,
}

pub fn encode(Saved { models: all, has_had_anchor }: &Saved) -> Vec<u8> {
    let (mut models, mut idle_ns, mut flows) = (Vec::new(), Vec::new(), Vec::new());
    for (instance, learned, idle_for_ns) in all {
        match learned {
            Learned::Flow(saved) => flows.push((instance, saved, idle_for_ns)),
            Learned::Search(model) => {
                models.push((instance, model.abridged()));
                idle_ns.push(idle_for_ns);
            }
        }
    }
    let callees = models.iter().flat_map(|(_, model)| &model.callees.entries);
    let beats: Vec<&Beats> = callees.map(|(_, callee)| &callee.beats).collect();
    let delays: Vec<Delays> = models.iter().map(|(_, model)| model.delays).collect();
    let hazes: Vec<bool> = models.iter().map(|(_, model)| model.is_hazy).collect();
    let parts = (&models, beats, delays, idle_ns, Vec::<bool>::new(), has_had_anchor, flows, hazes);
    let mut bytes = postcard::to_extend(&parts, vec![VERSION]).expect("a model holds nothing that postcard refuses");
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

type Flows = Vec<(Instance, Box<flow::Saved>, i64)>;

pub struct Saved {
    /// Each with its idle time.
    pub models: Vec<(Instance, Learned, i64)>,
    pub has_had_anchor: bool,
}

pub fn decode(bytes: &[u8]) -> Result<Saved, RestoreError> {
    let (checked, checksum) = bytes.split_last_chunk().ok_or(RestoreError::Damaged)?;
    match checked {
        _ if crc32fast::hash(checked) != u32::from_le_bytes(*checksum) => Err(RestoreError::Damaged),
        [VERSION, body @ ..] => {
            let (mut models, rest): (Vec<(Instance, Model)>, _) =
                postcard::take_from_bytes(body).map_err(|_| RestoreError::Damaged)?;
            // The first release saved none of these.
            let (beats, rest): (Vec<Beats>, _) = postcard::take_from_bytes(rest).unwrap_or_default();
            let (delays, rest): (Vec<Delays>, _) = postcard::take_from_bytes(rest).unwrap_or_default();
            let (idle_ns, rest): (Vec<i64>, _) = postcard::take_from_bytes(rest).unwrap_or_default();
            let (_, rest): (Vec<bool>, _) = postcard::take_from_bytes(rest).unwrap_or_default();
            let (has_had_anchor, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
            let (flows, hazes): (Flows, Vec<bool>) = match postcard::take_from_bytes(rest) {
                Ok((parts, [])) => parts,
                _ if rest.is_empty() => Default::default(),
                _ => return Err(RestoreError::Damaged),
            };
            models.iter_mut().zip(hazes).for_each(|((_, model), is_hazy)| model.is_hazy = is_hazy);
            let callees = models.iter_mut().flat_map(|(_, model)| &mut model.callees.entries);
            callees.zip(beats).for_each(|((_, callee), beats)| callee.beats = beats);
            for ((_, model), delays) in models.iter_mut().zip(delays) {
                (model.delays, model.is_resumed) = (delays, true);
            }
            models.iter_mut().for_each(|(_, model)| model.prepare());
            let idle_ns = idle_ns.into_iter().chain(std::iter::repeat(0));
            let searches = models.into_iter().zip(idle_ns);
            let searches = searches.map(|((instance, it), idle_ns)| (instance, Learned::Search(it.into()), idle_ns));
            let flows = flows.into_iter().map(|(instance, it, idle_ns)| (instance, Learned::Flow(it), idle_ns));
            Ok(Saved { models: searches.chain(flows).collect(), has_had_anchor })
        }
        [version, ..] => Err(RestoreError::Version(*version)),
        [] => Err(RestoreError::Damaged),
    }
}
