//! From the process that a probe has seen to its instance.

use std::net::IpAddr;

use super::census::Census;
use super::naming::is_sidecar;
use super::processes::{self, Image};
use super::programs::Member;
use crate::identity::Actor;
use crate::recent::Recent;

#[derive(Clone, Copy)]
struct Known {
    member: Member,
    image: Option<Image>,
    is_sidecar: bool,
}

/// They are kept after their end, which may come before their packets are read.
#[derive(Default)]
pub(super) struct Actors(Recent<Actor, Known, 8192>);

impl Actors {
    pub fn member(&mut self, actor: Actor, census: &mut Census) -> Option<Member> {
        let (pid, known) = (actor.pid as i32, self.0.get_mut(actor).copied());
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
        let mut is_sidecar_of_app = false;
        let found = match census.containers.iter().find(|(_, it)| it.network == u64::from(actor.network)) {
            None => own(&census.addresses),
            Some((&address, container)) => {
                is_sidecar_of_app = known.map_or_else(|| is_sidecar(&processes::short_name(pid)), |it| it.is_sidecar);
                match is_sidecar_of_app {
                    true => own(&[address]),
                    false => Some(Member { program: container.program, pid, founder: container.founder }),
                }
            }
        };
        let member = found.or(known.map(|known| known.member))?;
        self.0.insert(actor, Known { member, image, is_sidecar: is_sidecar_of_app });
        Some(member)
    }
}
