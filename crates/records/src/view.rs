//! Who works in a cluster, and where the two sides of each call meet.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::Name;

/// Seats are given in turn, so one is used again only after about this many others.
pub const SEATS: usize = 1024;
/// Calls fall into sectors by their sequence numbers.
pub const SECTORS: usize = 4096;

/// One node's stay among the workers. All that it holds in memory is lost with the seat, and nothing else is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seat(pub u16);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats([u64; SEATS / 64]);

impl Seats {
    #[inline]
    pub fn contains(&self, Seat(seat): Seat) -> bool {
        self.0.get(usize::from(seat / 64)).is_some_and(|word| word >> (seat % 64) & 1 == 1)
    }

    #[inline]
    pub fn insert(&mut self, Seat(seat): Seat) {
        self.0[usize::from(seat / 64)] |= 1 << (seat % 64);
    }

    pub fn is_within(&self, others: &Seats) -> bool {
        self.0.iter().zip(others.0).all(|(own, others)| own & !others == 0)
    }

    pub fn iter(&self) -> impl Iterator<Item = Seat> {
        let words = (0..).zip(self.0).filter(|&(_, word)| word != 0);
        words.flat_map(|(index, word)| {
            (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| Seat(64 * index + bit))
        })
    }
}

impl FromIterator<Seat> for Seats {
    fn from_iter<All: IntoIterator<Item = Seat>>(seats: All) -> Self {
        let mut all = Seats::default();
        seats.into_iter().for_each(|seat| all.insert(seat));
        all
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub number: u64,
    pub seats: Seats,
    /// By sector: the seat that joins its calls, and the view since which it has.
    pub joiners: Vec<Seat>,
    pub joins_since: Vec<u64>,
}

impl View {
    /// Before the first view, one seat does everything.
    pub fn alone(seat: Seat) -> Self {
        View {
            number: 0,
            seats: [seat].into_iter().collect(),
            joiners: vec![seat; SECTORS],
            joins_since: vec![0; SECTORS],
        }
    }

    /// The view after this one, in which these sectors have moved.
    pub fn next(&self, seats: Seats, moves: impl IntoIterator<Item = (usize, Seat)>) -> Self {
        let mut next = View { number: self.number + 1, seats, ..self.clone() };
        for (sector, seat) in moves {
            (next.joiners[sector], next.joins_since[sector]) = (seat, next.number);
        }
        next
    }
}

/// A host whose agent has made contact. Times are cluster time.
#[derive(Clone, Debug, PartialEq)]
pub struct KnownHost {
    pub name: Name,
    /// Nothing that it captured is older.
    pub since_ns: i64,
    /// When its agent stopped or it was retired, unless it has come back.
    pub gone_ns: Option<i64>,
    /// Each with when the host got it and lost it.
    pub addresses: Vec<(IpAddr, i64, i64)>,
}
