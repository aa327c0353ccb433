//! Whose a connection's ends are.

use reqpath_probe::Event;
use reqpath_records::{Chance, Endpoint, Instance, Kind, Span};

/// One connection. Its first sequence number, if that was seen, tells it from others between the same ports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Pair {
    pub client: Endpoint,
    pub server: Endpoint,
    pub syn_seq: Option<u32>,
}

/// The process that a probe has seen use a socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Actor {
    pub pid: u32,
    /// Its network namespace's inode.
    pub network: u32,
    /// Another after an `exec`, and for a later process with that id.
    pub image: u64,
}

impl Actor {
    pub fn of(event: &Event) -> Actor {
        Actor { pid: event.pid, network: event.network, image: event.image }
    }
}

/// What is known of one end of a connection.
#[derive(Clone, Copy)]
#[cfg_attr(not(target_os = "linux"), allow(dead_code))]
pub(crate) struct End {
    /// With the addresses that were seen nearest to this end.
    pub pair: Pair,
    pub actor: Option<Actor>,
    /// Its packets leave without having come in, so it may be this host's under any address.
    pub begins_here: bool,
    /// It is still in use, long after a look that left its owners in doubt.
    pub has_lasted: bool,
}

/// An end has no owner if it is out of view, or is to be left out.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Owners {
    pub client: Option<Instance>,
    pub server: Option<Instance>,
    /// The process at that end, where it is one of an instance's workers. Otherwise zero.
    pub client_worker: u32,
    pub server_worker: u32,
    /// One of the server's workers may yet accept the connection.
    pub awaits_worker: bool,
    /// Several instances share the server's port, so that one is only a guess until then.
    pub awaits_instance: bool,
    /// A later look may know better.
    pub provisional: bool,
    /// The client's socket was not found.
    pub guesses_client: bool,
    /// Nor was the server's, and more than one service may take connections there.
    pub guesses_server: bool,
    /// A call that had ended before this time may be that of a launcher, which has since become the client.
    pub client_seen_ns: i64,
}

/// Of a call whose client was not found, where others call that server too.
pub(crate) struct Guess {
    pub chance_of_error: Chance,
    /// Each with the chance that a request of its, if one was open, made the call.
    pub rivals: Vec<(Instance, Chance)>,
}

/// A socket's bytes that are unsent or not acknowledged.
#[derive(Clone, Copy)]
pub(crate) struct Queue {
    pub bytes: u32,
    /// A process has the socket open.
    pub is_held: bool,
    /// They wait for the peer's window, or have timed out.
    pub is_stalled: bool,
}

/// What a socket shows of its connection's server.
#[derive(Clone, Copy, Debug, PartialEq)]
#[cfg_attr(not(target_os = "linux"), allow(dead_code))]
pub(crate) enum Speech {
    /// When it last sent data, or else the connection opened. Newer kernels also tell the lowest bits of how much it has sent.
    Last { ago_ns: i64, bytes: Option<u32> },
    /// The number of the next byte that it will send.
    Before(u32),
    /// No answer can come any more.
    Over,
}

pub(crate) trait Identity {
    /// `opened` is false for a mere attempt to connect.
    fn owners(&mut self, client: End, server: End, opened: bool) -> Owners;

    /// The server's instance, if it was found, and its worker, once those are settled. A connection with any
    /// `answers` has been accepted.
    fn acceptor(&mut self, _server: End, _answers: u8) -> Option<(Option<Instance>, u32)> {
        None
    }

    /// The instances whose requests may lack a call, since its client is only a guess.
    fn rival_callers(&mut self, _call: &Span) -> Vec<Instance> {
        Vec::new()
    }

    /// `None` if nobody else is known to make such calls.
    fn weigh_guess(&mut self, _call: &Span) -> Option<Guess> {
        None
    }

    /// Whether packets from this source would be captured, if they left.
    fn is_in_scope(&self, _source: Endpoint) -> bool {
        true
    }

    /// Whether the client's socket is open at this moment, if that can be found out.
    fn is_dialling(&mut self, _pair: Pair) -> Option<bool> {
        None
    }

    /// Whether the client's socket was closed while it held bytes that had timed out, if that can be found out.
    fn has_left_unheard(&mut self, _pair: Pair) -> Option<bool> {
        None
    }

    /// What the client's socket has yet to deliver, if that can be found out.
    fn queue(&mut self, _pair: Pair) -> Option<Queue> {
        None
    }

    /// What a socket has received that its process has not read, likewise. Its own endpoint comes first.
    fn unread_bytes(&mut self, _ends: [Endpoint; 2]) -> Option<u32> {
        None
    }

    /// By the socket at one end, likewise.
    #[cfg_attr(not(target_os = "linux"), allow(dead_code))]
    fn server_speech(&mut self, _ends: [Endpoint; 2], _end: Kind) -> Option<Speech> {
        None
    }

    /// For a datagram from the pair's client.
    fn datagram_owners(&mut self, _pair: Pair, _asker: Option<Actor>) -> Owners {
        Owners::default()
    }

    /// The instances whose processes may have been given another name since the last time.
    fn take_renamed(&mut self) -> Vec<Instance> {
        Vec::new()
    }

    /// Which end the first endpoint is of a connection whose opening was not seen, if that can be found out.
    fn role(&mut self, _ends: [Endpoint; 2]) -> Option<Kind> {
        None
    }
}
