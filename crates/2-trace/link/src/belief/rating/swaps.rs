//! Weighs the rival in which two requests trade a whole run of calls.
//!
//! Where two requests react at nearly the same moment, each reaction could be the other's. After one such crossing they
//! would land on the wrong responses, but after two they land on their own, and every call between has changed hands.
//! Bidding cannot see this rival: it prices the run call by call, so whoever holds it first is sure of it.

use crate::model::Class;
use crate::model::shapes::Shapes;

/// A reaction is compared with this many later ones.
const NEIGHBOURS: usize = 3;
const ODDS_MIN: f32 = 0.01;

/// A message that an input set off.
#[derive(Clone, Copy)]
pub struct Reaction {
    pub at_ns: i64,
    pub gap_ns: f32,
    pub owner: u32,
    /// Of the input, and of the message.
    pub classes: [Class; 2],
    /// Its step has a wait of its own, so that its gap says little.
    pub is_slow: bool,
}

#[derive(Clone, Copy)]
pub struct Crossing {
    owners: [u32; 2],
    at_ns: i64,
    odds: f32,
}

/// Gives the crossings in order of owner, other owner and time. Each is there once for either owner.
pub fn find_crossings(reactions: &mut [Reaction], shapes: &Shapes) -> Vec<Crossing> {
    reactions.sort_unstable_by_key(|reaction| (reaction.at_ns, reaction.owner));
    let ratio = |it: &Reaction, shift_ns: f32| {
        let density = |gap_ns| shapes.reaction.density_at(gap_ns);
        if it.is_slow { 1.0 } else { density(it.gap_ns + shift_ns) / density(it.gap_ns) }
    };
    let mut crossings = Vec::new();
    for (place, early) in reactions.iter().enumerate() {
        for late in reactions[place + 1..].iter().take(NEIGHBOURS) {
            let apart_ns = (late.at_ns - early.at_ns) as f32;
            let are_alike = early.classes[0] == late.classes[0] || early.classes[1] == late.classes[1];
            if apart_ns < late.gap_ns && are_alike && early.owner != late.owner {
                let odds = (ratio(early, apart_ns) * ratio(late, -apart_ns)).min(1.0);
                let sides = [(early, late), (late, early)].into_iter().filter(|_| odds > ODDS_MIN);
                crossings.extend(sides.map(|(own, other)| Crossing {
                    owners: [own.owner, other.owner],
                    at_ns: own.at_ns,
                    odds,
                }));
            }
        }
    }
    crossings.sort_unstable_by_key(|crossing| (crossing.owners, crossing.at_ns));
    let repeated = crossings.chunk_by(|a, b| a.owners == b.owners).filter(|pair| pair.len() > 1);
    repeated.flatten().copied().collect()
}

pub fn crossings_of(crossings: &[Crossing], owner: u32) -> &[Crossing] {
    let [first, end] = [owner, owner + 1].map(|bound| crossings.partition_point(|it| it.owners[0] < bound));
    &crossings[first..end]
}

/// The odds that the call which one owner sent at this time lies between two crossings with the same other owner.
pub fn odds_of_swap(crossings: &[Crossing], at_ns: i64) -> f32 {
    let of_pair = |pair: &[Crossing]| {
        let (before, after) = pair.split_at(pair.partition_point(|crossing| crossing.at_ns <= at_ns));
        [before, after].map(|side| side.iter().map(|crossing| crossing.odds).sum::<f32>()).iter().product::<f32>()
    };
    crossings.chunk_by(|a, b| a.owners == b.owners).map(of_pair).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::Model;

    /// The odds for the calls of the first of two requests, which each react 200 µs after an input at these times.
    fn odds(times_us: [[i64; 3]; 2]) -> [f32; 3] {
        let reaction = |owner, at_us: i64| Reaction {
            at_ns: at_us * 1000,
            gap_ns: 2e5,
            owner,
            classes: [Class(0); 2],
            is_slow: false,
        };
        let mut reactions: Vec<_> =
            (0..2).flat_map(|owner| times_us[owner as usize].map(|it| reaction(owner, it))).collect();
        let crossings = find_crossings(&mut reactions, &Model::default().shapes);
        times_us[0].map(|at_us| odds_of_swap(crossings_of(&crossings, 0), at_us * 1000))
    }

    #[test]
    fn only_the_calls_between_two_crossings_may_have_been_traded() {
        let [first, second, last] = odds([[0, 5000, 9000], [10, 3000, 9010]]);
        assert!(first > 0.5 && second > 0.5 && last == 0.0, "{first} {second} {last}");
        assert_eq!(odds([[0, 5000, 9000], [10, 3000, 7000]]), [0.0; 3]);
    }
}
