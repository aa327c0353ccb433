//! Figures as people read them.

use jiff::Timestamp;
use jiff::tz::TimeZone;

use crate::Period;

fn local(unix_ms: i64, format: &str) -> String {
    let time = Timestamp::from_millisecond(unix_ms).map(|time| time.to_zoned(TimeZone::system()));
    time.map_or(unix_ms.to_string(), |time| time.strftime(format).to_string())
}

/// In local time, and in a form that `--since` and `--until` take.
pub fn time(unix_ms: i64) -> String {
    local(unix_ms, "%FT%T%.3f%:z")
}

pub fn period(Period { since_ms, until_ms }: Period) -> String {
    let end_format = if local(since_ms, "%F") == local(until_ms, "%F") { "%T %Z" } else { "%F %T %Z" };
    format!("{} to {}", local(since_ms, "%F %T"), local(until_ms, end_format))
}

/// To three digits, such as `1.25 ms`.
pub fn duration(ns: i64) -> String {
    const UNITS: [(f64, &str); 5] = [(3600e9, "h"), (60e9, "min"), (1e9, "s"), (1e6, "ms"), (1e3, "µs")];
    match UNITS.into_iter().find(|(size, _)| (ns as f64).abs() >= size * 0.9995) {
        Some((size, unit)) => format!("{} {unit}", three_digits(ns as f64 / size)),
        None => format!("{ns} ns"),
    }
}

pub fn rate(per_second: f64) -> String {
    if per_second >= 100.0 {
        format!("{}/s", count(per_second.round() as u64))
    } else {
        format!("{}/s", three_digits(per_second))
    }
}

/// Never rounds a small share to none, nor a large one to all.
pub fn percent(share: f64) -> String {
    match share {
        _ if share > 0.0 && share < 0.0001 => "<0.01%".into(),
        _ if share > 0.999 && share < 1.0 - 1e-9 => ">99.9%".into(),
        _ => format!("{}%", three_digits(share * 100.0)),
    }
}

/// A confidence. Those are stored to a thousandth, so none is known to be whole.
pub fn chance(confidence: f32) -> String {
    percent(f64::from(confidence).min(0.9995))
}

pub fn count(value: u64) -> String {
    match value {
        0..1000 => value.to_string(),
        _ => format!("{},{:03}", count(value / 1000), value % 1000),
    }
}

pub fn counted(value: u64, noun: &str) -> String {
    format!("{} {noun}{}", count(value), if value == 1 { "" } else { "s" })
}

fn three_digits(value: f64) -> f64 {
    let scale = 10f64.powi(2 - value.abs().max(1.0).log10().floor().min(2.0) as i32);
    (value * scale).round() / scale
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn figures_keep_three_digits_and_their_extremes() {
        assert_eq!([999, 1_254_000, 999_900_000, -40_000_000].map(duration), ["999 ns", "1.25 ms", "1 s", "-40 ms"]);
        assert_eq!([0.0, 1e-6, 0.8765, 0.99999, 1.0].map(percent), ["0%", "<0.01%", "87.6%", ">99.9%", "100%"]);
        assert_eq!(
            [rate(0.256), rate(90_000.4), counted(1_000_001, "span")],
            ["0.26/s", "90,000/s", "1,000,001 spans"]
        );
    }
}
