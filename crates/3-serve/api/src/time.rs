//! Times and durations as people write them, in parameters and on the command line.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use jiff::Timestamp;
use reqpath_records::{MILLISECOND_NS, SECOND_NS};
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};
use utoipa::ToSchema;

use crate::problem::Problem;

/// The years 2001 and 2200: far enough inside what 64 bits of nanoseconds hold that sums of times cannot overflow.
const UNIX_SECONDS: std::ops::Range<i64> = 1_000_000_000..7_258_118_400;
const LENGTH_MAX: Duration = Duration::from_secs(10 * 366 * 86_400);

/// A duration such as `250ms`, `1.5s` or `1h30m`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr, ToSchema)]
#[schema(value_type = String, example = "250ms")]
pub struct Length(pub i64);

impl FromStr for Length {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let length = reqpath_platform::duration::parse(text).ok().filter(|length| *length <= LENGTH_MAX);
        let length =
            length.ok_or_else(|| format!("{text:?} is not a duration such as 250ms or 2s, up to ten years"))?;
        Ok(Length(length.as_nanos() as i64))
    }
}

impl fmt::Display for Length {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}ns", self.0)
    }
}

/// How long ago (`15m`), an RFC 3339 time with its zone, or Unix time in seconds, milli-, micro- or nanoseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub enum Moment {
    Ago(Length),
    UnixNs(i64),
}

/// This machine's clock.
pub fn wall_ns() -> i64 {
    Timestamp::now().as_nanosecond() as i64
}

impl Moment {
    /// The same time, in a form that does not move.
    pub fn fixed(self, now_ns: i64) -> Moment {
        Moment::UnixNs(self.unix_ns(now_ns).max(0))
    }

    pub fn unix_ns(self, now_ns: i64) -> i64 {
        match self {
            Moment::Ago(Length(ago_ns)) => now_ns.saturating_sub(ago_ns),
            Moment::UnixNs(time_ns) => time_ns,
        }
    }
}

impl FromStr for Moment {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let moment = match (text.parse::<i64>(), text.parse::<Timestamp>()) {
            (Ok(0), _) => Some(Moment::UnixNs(0)),
            (Ok(number), _) => unix_number_ns(number).map(Moment::UnixNs),
            (_, Ok(time)) => {
                (0..UNIX_SECONDS.end).contains(&time.as_second()).then(|| Moment::UnixNs(time.as_nanosecond() as i64))
            }
            _ if text == "now" => Some(Moment::Ago(Length(0))),
            _ => text.parse().ok().map(Moment::Ago),
        };
        moment.ok_or_else(|| format!("{text:?} is not a time such as 15m (ago), 2027-01-05T13:00:00Z or 1799154000"))
    }
}

/// Only one unit puts a number into [`UNIX_SECONDS`], so there is nothing to guess.
fn unix_number_ns(number: i64) -> Option<i64> {
    let units_ns = [SECOND_NS, MILLISECOND_NS, 1_000, 1].into_iter();
    units_ns.filter_map(|unit_ns| number.checked_mul(unit_ns)).find(|ns| UNIX_SECONDS.contains(&(ns / SECOND_NS)))
}

impl fmt::Display for Moment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Moment::Ago(length) => length.fmt(f),
            Moment::UnixNs(time_ns) => Timestamp::from_nanosecond(time_ns.into()).map_err(|_| fmt::Error)?.fmt(f),
        }
    }
}

/// In Unix milliseconds. The end is not included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Period {
    pub since_ms: i64,
    pub until_ms: i64,
}

impl Period {
    /// The least period that holds these times.
    pub(crate) fn around(from_ns: i64, until_ns: i64) -> Self {
        Period {
            since_ms: from_ns.div_euclid(MILLISECOND_NS),
            until_ms: until_ns.saturating_sub(1).div_euclid(MILLISECOND_NS) + 1,
        }
    }

    /// With no start, it is `usual` long.
    pub(crate) fn asked(
        since: Option<Moment>,
        until: Option<Moment>,
        usual: Length,
        now_ns: i64,
    ) -> Result<Self, Problem> {
        let until_ns = until.map_or(now_ns, |until| until.unix_ns(now_ns));
        let since_ns = since.map_or(until_ns.saturating_sub(usual.0), |since| since.unix_ns(now_ns));
        if since_ns >= until_ns {
            return Err(Problem::invalid("`since` must be before `until`, which is now unless it is given"));
        }
        Ok(Period::around(since_ns, until_ns))
    }

    pub fn since_ns(self) -> i64 {
        self.since_ms.saturating_mul(MILLISECOND_NS)
    }

    pub fn until_ns(self) -> i64 {
        self.until_ms.saturating_mul(MILLISECOND_NS)
    }

    pub(crate) fn length_ms(self) -> i64 {
        self.until_ms - self.since_ms
    }

    pub(crate) fn overlap(self, other: Period) -> Option<Period> {
        let both = Period { since_ms: self.since_ms.max(other.since_ms), until_ms: self.until_ms.min(other.until_ms) };
        (both.length_ms() > 0).then_some(both)
    }

    /// A longer one's steps are laid on round times, where roll-ups of hours and days are quick.
    pub(crate) fn is_long(self) -> bool {
        self.length_ms() > 30 * 60_000
    }

    /// The length of about so many steps, and the period from where the first begins.
    pub fn in_steps(self, steps: i64) -> (Period, i64) {
        let step_ns = (self.length_ms() / steps + 1).saturating_mul(MILLISECOND_NS);
        if !self.is_long() {
            return (self, step_ns);
        }
        let grain_ns = reqpath_store::round_grain_ns(step_ns);
        let step_ns = ((step_ns - 1) / grain_ns + 1) * grain_ns;
        // The longer step may be a rounder one.
        let grain_ns = Some(reqpath_store::round_grain_ns(step_ns)).filter(|it| step_ns % it == 0).unwrap_or(grain_ns);
        (Period { since_ms: self.widened(grain_ns).since_ms, ..self }, step_ns)
    }

    /// Out to the next multiples of the grain.
    pub fn widened(self, grain_ns: i64) -> Period {
        let grain_ms = grain_ns / MILLISECOND_NS;
        let floor = |ms: i64| ms.div_euclid(grain_ms) * grain_ms;
        Period { since_ms: floor(self.since_ms), until_ms: floor(self.until_ms + grain_ms - 1) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_a_time_gives_the_same_instant() {
        let now_ns = 1_799_154_900 * SECOND_NS;
        let unix = ["1799154000", "1799154000000", "1799154000000000", "1799154000000000000"];
        let written = ["2027-01-05T13:00:00Z", "2027-01-05 14:00:00+01:00", "15m", "0.25h", "14min 60s"];
        for text in unix.into_iter().chain(written) {
            let moment: Moment = text.parse().unwrap();
            assert_eq!(moment.unix_ns(now_ns), 1_799_154_000 * SECOND_NS, "{text}");
            assert_eq!(moment.to_string().parse(), Ok(moment));
        }
    }

    #[test]
    fn a_time_that_would_need_a_guess_is_refused() {
        for text in ["15", "20270105", "2027-01-05T13:00:00", "9999-01-01T00:00:00Z", "-5m", "500years", ""] {
            assert!(text.parse::<Moment>().is_err(), "{text}");
        }
    }
}
