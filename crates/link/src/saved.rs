//! Learned models as bytes: a version, the models, their timers and fixed delays, and a checksum of all that.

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

pub fn encode<'a>(models: impl Iterator<Item = (Instance, &'a Model)>) -> Vec<u8> {
    let models: Vec<_> = models.map(|(instance, model)| (instance, model.abridged())).collect();
    let callees = models.iter().flat_map(|(_, model)| &model.callees.entries);
    let beats: Vec<&Beats> = callees.map(|(_, callee)| &callee.beats).collect();
    let delays: Vec<Delays> = models.iter().map(|(_, model)| model.delays).collect();
    let mut bytes = postcard::to_extend(&(&models, beats, delays), vec![VERSION])
        .expect("a model holds nothing that postcard refuses");
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

pub fn decode(bytes: &[u8]) -> Result<Vec<(Instance, Model)>, RestoreError> {
    let (checked, checksum) = bytes.split_last_chunk().ok_or(RestoreError::Damaged)?;
    match checked {
        _ if crc32fast::hash(checked) != u32::from_le_bytes(*checksum) => Err(RestoreError::Damaged),
        [VERSION, body @ ..] => {
            let (mut models, rest): (Vec<(Instance, Model)>, _) =
                postcard::take_from_bytes(body).map_err(|_| RestoreError::Damaged)?;
            // The first release saved neither.
            let (beats, rest): (Vec<Beats>, _) = postcard::take_from_bytes(rest).unwrap_or_default();
            let delays: Vec<Delays> = postcard::from_bytes(rest).unwrap_or_default();
            let callees = models.iter_mut().flat_map(|(_, model)| &mut model.callees.entries);
            callees.zip(beats).for_each(|((_, callee), beats)| callee.beats = beats);
            for ((_, model), delays) in models.iter_mut().zip(delays) {
                (model.delays, model.is_resumed) = (delays, true);
            }
            models.iter_mut().for_each(|(_, model)| model.prepare());
            Ok(models)
        }
        [version, ..] => Err(RestoreError::Version(*version)),
        [] => Err(RestoreError::Damaged),
    }
}
