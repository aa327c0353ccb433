//! Logarithms and exponentials that are right to four digits, which is more than any weight or rating is.
//!
//! They are inlined and have no branch, so a loop over them takes several at once. They also give the same bits on every
//! machine, which the C library's do not.

use std::f32::consts::{FRAC_1_SQRT_2, LN_2, LOG2_E};

/// For a positive number that is not subnormal.
#[inline(always)]
pub fn ln(number: f32) -> f32 {
    let exponent = number.to_bits().wrapping_sub(FRAC_1_SQRT_2.to_bits()) as i32 >> 23;
    let rest = f32::from_bits(number.to_bits().wrapping_sub((exponent << 23) as u32)) - 1.0;
    let series = 0.999_967 + rest * (-0.499_441 + rest * (0.336_325 + rest * (-0.271_106 + rest * 0.177_215)));
    LN_2 * exponent as f32 + rest * series
}

/// The result is neither subnormal nor infinite.
#[inline(always)]
pub fn exp(power: f32) -> f32 {
    /// Adding it leaves a whole number in the low bits.
    const ROUNDER: f32 = (3 << 22) as f32;
    let power = (LOG2_E * power).clamp(-120.0, 120.0);
    let rounded = power + ROUNDER;
    let rest = power - (rounded - ROUNDER);
    let series = 0.693_137 + rest * (0.240_224 + rest * (0.055_838 + rest * 0.009_666));
    (1.0 + rest * series) * f32::from_bits((rounded.to_bits() << 23).wrapping_add(1f32.to_bits()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_are_right_to_four_digits_over_their_whole_range() {
        for power in (-80_000..80_000).map(|step| step as f32 / 1000.0) {
            assert!((exp(power) / power.exp() - 1.0).abs() < 1e-4, "exp({power})");
            assert!((ln(power.exp()) - power).abs() < 1e-4, "ln of exp({power})");
        }
        assert_eq!([exp(0.0), ln(1.0)], [1.0, 0.0]);
        assert!(exp(f32::NEG_INFINITY).is_normal() && exp(f32::INFINITY).is_normal() && exp(f32::NAN).is_nan());
    }
}
