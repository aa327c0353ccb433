//! Who made a connection. Only its own socket tells, and that may be gone within a millisecond, or within microseconds
//! if it is refused. Where a look comes too late, a program that is known to call that server is taken.

use std::net::SocketAddr;

use foldhash::HashMap;
use reqpath_records::{Endpoint, Instance, Kind, Span};

use super::census::Census;
use super::holders::{LOOK_UP_TIME, RESERVE};
use super::programs::{Member, Program};
use super::{processes, remember};
use crate::identity::{End, Pair};

const CALLERS_MAX: usize = 4;
/// Among a server's last 32 new connections. From about one in ten on, a guess is too often wrong to pass for sure.
const CHANGES_MIN: u32 = 3;

pub(super) struct Caller {
    pub program: Program,
    pub worker: u32,
    pub is_certain: bool,
}

#[derive(Default)]
pub(super) struct Clients {
    /// As found at their SYN.
    dialled: HashMap<Pair, Member>,
    /// Of each server, one process of each program that has called it, the latest first.
    callers: HashMap<Endpoint, Vec<Member>>,
    /// Of each server, a bit for each new connection that was found: whether a guess would have missed its program.
    changes: HashMap<Endpoint, u32>,
    /// The servers that have a caller whose sockets cannot be found.
    hidden: HashMap<Endpoint, ()>,
}

impl Clients {
    /// Pools that are older than the agent tell who calls whom, even if their server dies before they are used again.
    pub fn new(census: &mut Census) -> Self {
        let mut clients = Clients::default();
        for (server, inode) in processes::outgoing_connections("thread-self") {
            census.socket_holder(inode, RESERVE).into_iter().for_each(|member| clients.note_caller(server, member));
        }
        clients
    }

    pub fn see_syn(&mut self, pair: Pair, census: &mut Census) {
        if !self.dialled.contains_key(&pair)
            && let Some(member) = census.holder(pair.client, pair.server, RESERVE)
        {
            remember(&mut self.dialled, pair, member);
            if census.is_own_address(pair.client.ip()) {
                self.note_found(pair, member);
            }
        }
    }

    pub fn find(&mut self, End { mut pair, has_lasted, .. }: End, opened: bool, census: &mut Census) -> Option<Caller> {
        let container = census.container(pair.client).map(|container| container.program);
        let has_guess = container.is_some() || self.callers.contains_key(&pair.server);
        // A look that came late leaves its result here, and the process may have been named again since.
        let dialled = self.dialled.remove(&pair);
        let mut found = dialled.map(|member| census.member_at(pair.client, member.pid).unwrap_or(member));
        if found.is_none() && (!has_guess || has_lasted || census.budget().share_left() > RESERVE) {
            census.budget().spend(LOOK_UP_TIME);
            found = census.holder(pair.client, pair.server, 0.0).or_else(|| {
                pair = opened.then(|| census.translated(pair, Kind::Client))??;
                census.holder(pair.client, pair.server, 0.0)
            });
            found.into_iter().filter(|_| container.is_none()).for_each(|member| self.note_found(pair, member));
        }
        let Some(member) = found else {
            let server = SocketAddr::new(pair.server.ip(), pair.server.port);
            if !opened && container.is_none() && reqpath_platform::is_dialled_by_node(server) {
                return Some(Caller { program: Program::Tracer, worker: 0, is_certain: true });
            }
            // Its socket has not gone, so a translation hides it, and who else calls that server says nothing.
            if has_lasted && container.is_none() {
                remember(&mut self.hidden, pair.server, ());
            }
            // A program seldom calls itself, where a command that has gone since may well have.
            let sole = census.sole_program.filter(|_| !opened || !census.is_own_address(pair.server.ip()));
            let program = container.or_else(|| self.likely_caller(pair.server)).or(sole)?;
            return Some(Caller { program, worker: 0, is_certain: container.is_some() });
        };
        // What a master opened before it forked, all its workers hold.
        let is_inherited = pair.syn_seq.is_none() && census.founder_holds(member, pair.client, pair.server);
        Some(Caller {
            program: member.program,
            worker: if is_inherited { 0 } else { member.worker() },
            is_certain: true,
        })
    }

    fn note_found(&mut self, Pair { server, syn_seq, .. }: Pair, member: Member) {
        if let Some(latest) = self.callers.get(&server).and_then(|it| it.first()).filter(|_| syn_seq.is_some()) {
            let changes = self.changes.get(&server).unwrap_or(&0) << 1 | u32::from(latest.program != member.program);
            remember(&mut self.changes, server, changes);
        }
        self.note_caller(server, member);
    }

    fn do_callers_take_turns(&self, server: Endpoint) -> bool {
        self.changes.get(&server).is_some_and(|changes| changes.count_ones() >= CHANGES_MIN)
    }

    pub fn note_caller(&mut self, server: Endpoint, member: Member) {
        let mut callers = self.callers.remove(&server).unwrap_or_default();
        callers.retain(|caller| caller.program != member.program);
        callers.truncate(CALLERS_MAX - 1);
        callers.insert(0, member);
        remember(&mut self.callers, server, callers);
    }

    /// The instances that may have made a call whose owner is a guess. Most guesses are right unless the server's callers
    /// take turns. Otherwise only a failure, which would make its request name itself, is worth doubting them all for.
    pub fn rivals(&self, call: &Span, census: &Census) -> Vec<Instance> {
        if self.hidden.contains_key(&call.peer) {
            return Some(census.instances()).filter(|_| census.sole_program.is_none()).unwrap_or_default();
        }
        let is_in_doubt = call.failed() || self.do_callers_take_turns(call.peer);
        let Some(callers) = self.callers.get(&call.peer).filter(|_| is_in_doubt) else { return Vec::new() };
        let services = Vec::from_iter(callers.iter().filter_map(|caller| Some(caller.program.instance()?.service())));
        let mut rivals = census.instances();
        rivals.retain(|rival| services.contains(&rival.service()));
        if rivals.iter().all(|rival| *rival == call.instance) { Vec::new() } else { rivals }
    }

    /// A service that still runs is likelier than a command that has come and gone since.
    fn likely_caller(&self, server: Endpoint) -> Option<Program> {
        let callers = self.callers.get(&server).filter(|_| !self.hidden.contains_key(&server))?;
        let living = callers.iter().find(|caller| callers.len() > 1 && processes::lives(caller.founder));
        living.or(callers.first()).map(|caller| caller.program)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a connection that was found, by its service.
    fn take_turns(services: &str, syn_seq: Option<u32>) -> bool {
        let [client, server] = [40_000, 80].map(|port| Endpoint::new([10, 0, 0, 1].into(), port));
        let mut clients = Clients::default();
        for service in services.chars().map(String::from) {
            let program = Program::Service(Instance::named("host", &service, &service));
            clients.note_found(Pair { client, server, syn_seq }, Member { program, pid: 1, founder: 1 });
        }
        clients.do_callers_take_turns(server)
    }

    #[test]
    fn guesses_are_in_doubt_only_while_a_servers_callers_take_turns() {
        assert!(take_turns("aababba", Some(1)));
        assert!(!take_turns("aaaabbbbbbbbaaaa", Some(1)), "a pool was filled");
        assert!(!take_turns("abababab", None), "these are older than the agent");
        assert!(!take_turns(&("abababab".to_owned() + &"a".repeat(32)), Some(1)), "one has stopped");
    }

    #[test]
    #[should_panic(expected = "the guess passes for sure")]
    fn known_issue_a_guess_is_in_doubt_beside_a_rare_second_caller() {
        assert!(take_turns("aaaaaaaabaaaaaaaa", Some(1)), "the guess passes for sure");
    }
}
