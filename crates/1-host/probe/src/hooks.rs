//! Which programs are attached to which tracepoints.

/// Set to anything, it has a new kernel probed as one before 6.3 is. That is for tests: it costs more, and sees less.
const SYSTEM_CALLS_VARIABLE: &str = "REQPATH_PROBE_SYSTEM_CALLS";

/// A program's name, and its tracepoint's.
pub(crate) type Hook = (&'static str, &'static str);

const ALWAYS: [&str; 7] = [
    "sys_enter",
    "sys_exit",
    "sched_process_fork",
    "sched_process_exit",
    "inet_sock_set_state",
    "net_dev_queue",
    "neigh_event_send_done",
];

/// Where the probes see the reads and writes of sockets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transfers {
    /// At their own tracepoints, which Linux has had since 6.3.
    AtSockets,
    /// Those of `io_uring` and of 32-bit programs are not seen there.
    AtSystemCalls,
}

impl Transfers {
    pub(crate) fn choose(has_socket_tracepoints: bool) -> Self {
        match has_socket_tracepoints && std::env::var_os(SYSTEM_CALLS_VARIABLE).is_none() {
            true => Transfers::AtSockets,
            false => Transfers::AtSystemCalls,
        }
    }

    pub(crate) fn first_hooks(self) -> impl Iterator<Item = Hook> {
        let own: &[Hook] = match self {
            Transfers::AtSockets => {
                &[("sock_send_length", "sock_send_length"), ("sock_recv_length", "sock_recv_length")]
            }
            Transfers::AtSystemCalls => &[("write_exit", "sys_exit"), ("read_exit", "sys_exit")],
        };
        ALWAYS.map(|name| (name, name)).into_iter().chain(own.iter().copied())
    }

    /// These are loaded when a process first needs them.
    pub(crate) fn heap_hooks(self) -> &'static [Hook] {
        match self {
            Transfers::AtSockets => &[("heap_write", "sock_send_length"), ("heap_read", "sock_recv_length")],
            Transfers::AtSystemCalls => &[("heap_exit", "sys_exit")],
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use aya_obj::{Object, ProgramSection};

    use super::Transfers;

    #[test]
    fn every_program_for_a_tracepoint_has_a_hook() {
        let programs = Object::parse(crate::loader::OBJECT).unwrap().programs;
        let built = programs.iter().filter(|(_, it)| matches!(it.section, ProgramSection::BtfTracePoint));
        let ways = [Transfers::AtSockets, Transfers::AtSystemCalls].into_iter();
        let hooked = ways.flat_map(|way| way.first_hooks().chain(way.heap_hooks().iter().copied()));
        assert_eq!(BTreeSet::from_iter(built.map(|(name, _)| name.as_str())), hooked.map(|(name, _)| name).collect());
    }
}
