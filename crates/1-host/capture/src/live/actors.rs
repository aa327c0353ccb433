//! From the process that a probe has seen to its instance.

use std::net::IpAddr;

use super::census::Census;
use super::naming::is_sidecar;
use super::processes::{self, Image};
use super::programs::{Member, Program};
use crate::identity::Actor;
use crate::recent::Recent;

#[derive(Clone, Copy)]
struct Known {
    member: Member,
    image: Option<Image>,
    is_sidecar: bool,
}

/// Is told of each actor's program, with the one that it had before.
type Listener = Box<dyn Fn(Actor, Program, Option<Program>) + Send>;

#[derive(Default)]
pub(super) struct Actors {
    /// They are kept after their end, which may come before their packets are read.
    known: Recent<Actor, Known, 8192>,
    pub on_naming: Option<Listener>,
}

impl Actors {
    pub fn member(&mut self, actor: Actor, census: &mut Census) -> Option<Member> {
        let before = self.known.get_mut(actor).copied();
        let known = look_up(actor, before, census).or(before)?;
        self.known.insert(actor, known);
        let (program, former) = (known.member.program, before.map(|before| before.member.program));
        self.on_naming.iter().filter(|_| former != Some(program)).for_each(|tell| tell(actor, program, former));
        Some(known.member)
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
    Some(Known { member, image, is_sidecar })
}
