//! The body of an `OP_COMPRESSED` message, of which only the start may be in view.

use std::io::Read;

use crate::cursor::{Cursor, require};
use crate::little_endian;
use crate::parser::Step;

const ZSTD_WINDOW_LOG_MAX: u32 = 24;

/// The operation inside, and as much of its body as can be had, up to about `limit` bytes.
pub(super) fn unpack(body: &[u8], limit: usize) -> (u64, Vec<u8>) {
    let (packed, mut plain) = (body.get(9..).unwrap_or_default(), Vec::new());
    let mut read = |reader: &mut dyn Read| _ = reader.take(limit as u64).read_to_end(&mut plain);
    match body.get(8) {
        Some(0) => read(&mut &packed[..]),
        Some(1) => _ = unpack_snappy(&mut Cursor::new(packed), limit, &mut plain),
        Some(2) => read(&mut flate2::bufread::ZlibDecoder::new(packed)),
        Some(3) => {
            if let Ok(mut decoder) = zstd::Decoder::with_buffer(packed)
                && decoder.window_log_max(ZSTD_WINDOW_LOG_MAX).is_ok()
            {
                read(&mut decoder);
            }
        }
        _ => {}
    }
    (little_endian(body, 0..4).into(), plain)
}

/// By Snappy's `format_description.txt`. Its libraries take only a whole block, which here may have 48 MB.
fn unpack_snappy(packed: &mut Cursor, limit: usize, plain: &mut Vec<u8>) -> Result<(), Step> {
    while packed.number(1)? >= 0x80 {}
    while plain.len() < limit {
        let tag = packed.number(1)?;
        let (length, offset) = match (tag & 3, tag >> 2) {
            (0, size) => {
                let length = 1 + if size < 60 { size } else { packed.little_endian(size - 59)? };
                plain.extend(packed.take(length.min(packed.rest.len() as u64))?);
                continue;
            }
            (1, size) => (4 + (size & 7), size >> 3 << 8 | packed.number(1)?),
            (2, size) => (1 + size, packed.little_endian(2)?),
            (_, size) => (1 + size, packed.little_endian(4)?),
        };
        require((1..=plain.len() as u64).contains(&offset))?;
        // A copy may overlap itself.
        (0..length).for_each(|_| plain.push(plain[plain.len() - offset as usize]));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn any_start_of_a_snappy_block_gives_a_start_of_its_text() {
        for seed in 0..50 {
            let mut random = SmallRng::seed_from_u64(seed);
            let (letters, bytes) = (random.random_range(1..=255), random.random_range(1..200_000));
            let text = Vec::from_iter((0..bytes).map(|_| random.random_range(0..=letters >> (seed % 8)) as u8));
            let packed = snap::raw::Encoder::new().compress_vec(&text).unwrap();
            for kept in [random.random_range(0..packed.len()), packed.len()] {
                let mut plain = Vec::new();
                _ = unpack_snappy(&mut Cursor::new(&packed[..kept]), usize::MAX, &mut plain);
                assert!(text.starts_with(&plain) && (kept < packed.len() || plain == text), "seed {seed}");
            }
        }
    }
}
