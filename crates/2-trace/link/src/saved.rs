//! Learned models as bytes: a version, the models, their timers, fixed delays, idle times and tiers, whether the host has
//! had an anchor, and a checksum of all that.

use reqpath_records::Instance;

use crate::model::Model;
use crate::model::beat::Beats;
use crate::model::delays::Delays;

const VERSION: u8 = 3;

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error("saved models have version {0}, and this program reads version {VERSION}")]
    Version(u8),
    #[error("saved models are damaged")]
    Damaged,
}

pub fn encode<'a>(models: impl Iterator<Item = (Instance, &'a Model, i64)>, has_had_anchor: bool) -> Vec<u8> {
    let (models, (idle_ns, routines)): (Vec<_>, (Vec<i64>, Vec<bool>)) =
        models.map(|(instance, model, idle_ns)| ((instance, model.abridged()), (idle_ns, model.is_routine))).unzip();
    let callees = models.iter().flat_map(|(_, model)| &model.callees.entries);
    let beats: Vec<&Beats> = callees.map(|(_, callee)| &callee.beats).collect();
    let delays: Vec<Delays> = models.iter().map(|(_, model)| model.delays).collect();
    let mut bytes = postcard::to_extend(&(&models, beats, delays, idle_ns, routines, has_had_anchor), vec![VERSION])
        .expect("a model holds nothing that postcard refuses");
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

pub struct Saved {
    /// Each with its idle time.
    pub models: Vec<(Instance, Model, i64)>,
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
            let (routines, rest): (Vec<bool>, _) = postcard::take_from_bytes(rest).unwrap_or_default();
            models.iter_mut().zip(routines).for_each(|((_, model), is_routine)| model.is_routine = is_routine);
            let callees = models.iter_mut().flat_map(|(_, model)| &mut model.callees.entries);
            callees.zip(beats).for_each(|((_, callee), beats)| callee.beats = beats);
            for ((_, model), delays) in models.iter_mut().zip(delays) {
                (model.delays, model.is_resumed) = (delays, true);
            }
            models.iter_mut().for_each(|(_, model)| model.prepare());
            let idle_ns = idle_ns.into_iter().chain(std::iter::repeat(0));
            let models = models.into_iter().zip(idle_ns).map(|((instance, model), idle_ns)| (instance, model, idle_ns));
            Ok(Saved { models: models.collect(), has_had_anchor: postcard::from_bytes(rest).unwrap_or_default() })
        }
        [version, ..] => Err(RestoreError::Version(*version)),
        [] => Err(RestoreError::Damaged),
    }
}
