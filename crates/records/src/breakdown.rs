//! How a call's connection failed it before any answer came.

use crate::Outcome;

/// It travels in a span's `status`, above the codes of every protocol. A caller that gives up leaves the status 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u16)]
pub enum Breakdown {
    /// An attempt to connect was answered with a reset.
    Refused = 65_001,
    /// An attempt to connect was never answered.
    TimedOut = 65_002,
    /// The callee's end reset the connection.
    Reset = 65_003,
    /// The callee's end closed the connection.
    Closed = 65_004,
}

impl Breakdown {
    pub fn of(status: u16) -> Option<Self> {
        [Self::Refused, Self::TimedOut, Self::Reset, Self::Closed].into_iter().find(|kind| kind.status() == status)
    }

    pub const fn status(self) -> u16 {
        self as u16
    }

    pub fn outcome(self) -> Outcome {
        match self {
            Self::Refused => Outcome::Refused,
            Self::TimedOut => Outcome::Unreachable,
            Self::Reset => Outcome::Reset,
            Self::Closed => Outcome::Closed,
        }
    }

    pub fn word(self) -> &'static str {
        match self {
            Self::Refused => "refused",
            Self::TimedOut => "timed out",
            Self::Reset => "reset",
            Self::Closed => "closed",
        }
    }
}
