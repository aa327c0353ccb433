//! From the process that a probe has seen to its instance.

use super::census::Census;
use super::naming::is_sidecar;
use super::processes;
use super::programs::Member;
use crate::identity::Actor;
use crate::recent::Recent;

#[derive(Clone, Copy)]
struct Known {
    member: Member,
    is_sidecar: bool,
}

/// They are kept after their end, which may come before their packets are read.
#[derive(Default)]
pub(super) struct Actors(Recent<Actor, Known, 8192>);

impl Actors {
    pub fn member(&mut self, actor: Actor, census: &mut Census) -> Option<Member> {
        let (pid, known) = (actor.pid as i32, self.0.get_mut(actor).copied());
        let mut is_sidecar_of_app = false;
        let found = match census.containers.iter().find(|(_, it)| it.network == u64::from(actor.network)) {
            None => census.programs.of(pid, &census.addresses, false),
            Some((&address, container)) => {
                is_sidecar_of_app = known.map_or_else(|| is_sidecar(&processes::short_name(pid)), |it| it.is_sidecar);
                match is_sidecar_of_app {
                    true => census.programs.of(pid, &[address], false),
                    false => Some(Member { program: container.program, pid, founder: container.founder }),
                }
            }
        };
        let member = found.or(known.map(|known| known.member))?;
        self.0.insert(actor, Known { member, is_sidecar: is_sidecar_of_app });
        Some(member)
    }
}
