//! From the process that a probe has seen to its instance.

use std::net::IpAddr;
use std::sync::mpsc::Sender;

use super::census::Census;
use super::muting::MutedServices;
use super::naming::is_sidecar;
use super::processes::{self, Image};
use super::programs::Member;
use super::runtimes::Order;
use crate::identity::Actor;
use crate::recent::Recent;

#[derive(Clone, Copy)]
struct Known {
    member: Member,
    image: Option<Image>,
    is_sidecar: bool,
    is_muted: bool,
}

#[derive(Default)]
pub(super) struct Actors {
    /// They are kept after their end, which may come before their packets are read.
    known: Recent<Actor, Known, 8192>,
    /// With probes: whom they are to leave alone, and where orders to that end go.
    pub muting: Option<(MutedServices, Sender<(u32, Order)>)>,
}

impl Actors {
    pub fn member(&mut self, actor: Actor, census: &mut Census) -> Option<Member> {
        let before = self.known.get_mut(actor).copied();
        let mut known = look_up(actor, before, census).or(before)?;
        if let Some((muted, orders)) = &self.muting {
            known.is_muted = known.member.program.instance().is_none_or(|it| muted.contains(it.service()));
            if known.is_muted != before.is_some_and(|before| before.is_muted) {
                drop(orders.send((actor.pid, if known.is_muted { Order::Mute(actor.image) } else { Order::Unmute })));
            }
        }
        self.known.insert(actor, known);
        Some(known.member)
    }

    /// After a change of the rules. A muted process may give no event by which it would be looked at again.
    pub fn review(&mut self, census: &mut Census) {
        let mut living = Vec::new();
        let lives = |known: &Known| processes::runs(known.member.pid, known.image);
        self.known.extract_if(lives, |actor, known| living.push((actor, known)));
        for (actor, known) in living {
            self.known.insert(actor, known);
            self.member(actor, census);
        }
    }

    /// Of whatever runs under this actor's id by now.
    pub fn successor(&mut self, actor: Actor, census: &mut Census) -> Option<Member> {
        self.member(actor, census);
        look_up(actor, None, census).map(|known| known.member)
    }
}

fn look_up(actor: Actor, known: Option<Known>, census: &mut Census) -> Option<Known> {
    let pid = actor.pid as i32;
    if known.is_none() {
        census.review_container(actor.network.into());
    }
    let image = known.map_or_else(|| processes::image(pid), |known| known.image);
    // An actor is one program's run, so its events say nothing of whatever has its id by now.
    let mut own = |addresses: &[IpAddr]| match census.programs.named(pid) {
        Some((member, named)) if named == image => Some(member),
        _ if known.is_some() && processes::image(pid) != image => None,
        _ => census.programs.of(pid, addresses, false),
    };
    let container = census.containers.iter().find(|(_, it)| it.network == u64::from(actor.network));
    let is_sidecar =
        container.is_some() && known.map_or_else(|| is_sidecar(&processes::short_name(pid)), |it| it.is_sidecar);
    let member = match container {
        None => own(&census.addresses)?,
        Some((&address, _)) if is_sidecar => own(&[address])?,
        Some((_, container)) => Member { program: container.program, pid, founder: container.founder },
    };
    Some(Known { member, image, is_sidecar, is_muted: false })
}
