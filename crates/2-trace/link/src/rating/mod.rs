//! How both engines turn the signs that a link may be wrong into a confidence.

pub mod odds;
pub mod stake;
#[cfg(feature = "signs")]
pub mod trail;

use crate::approximate::ln;

/// Declares a list of signs. Each grows with the risk, and none depends on the weights.
macro_rules! signs {
    ($(#[$doc:meta])* $name:ident { $($(#[$field_doc:meta])* $field:ident,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default)]
        pub struct $name {
            $($(#[$field_doc])* pub $field: f32,)*
        }

        impl $name {
            pub const NAMES: &[&str] = &[$(stringify!($field)),*];

            pub fn values(&self) -> [f32; Self::NAMES.len()] {
                [$(self.$field),*]
            }
        }
    };
}
pub(crate) use signs;

/// The smallest probability that signs tell from none.
const TINY: f32 = 1e-3;

#[inline]
pub fn log_odds_against(probability: f32) -> f32 {
    let probability = if probability > TINY { probability.min(1.0 - TINY) } else { TINY };
    ln((1.0 - probability) / probability)
}

/// For a share, or an expected count that is mostly under one.
#[inline]
pub fn log_share(share: f32) -> f32 {
    ln(share.max(0.0) + 3.0 * TINY)
}

#[inline]
pub fn log_count(count: f32) -> f32 {
    ln(count.max(0.0) + 1.0)
}
