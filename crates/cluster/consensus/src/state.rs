//! The user's state machine, and our own bookkeeping beside it.

use std::any::Any;
use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use openraft::EntryPayload;
use reqpath_platform::NodeId;
use reqpath_platform::tagged::{self, Unreadable};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::clock::CORRECTION_NS_MAX;
use crate::takeover::overrides_until;
use crate::types::{Entry, LogId, Membership};
use crate::voters::settled_voters;

const MILLISECOND_NS: i64 = 1_000_000;

/// `apply` must be deterministic and touch nothing but `self`: it also runs on a second copy, to make snapshots.
/// States, commands and replies are stored and sent in the [`tagged`] encoding.
pub trait State: Default + Serialize + DeserializeOwned + Send + Sync + 'static {
    type Command: Serialize + DeserializeOwned + Send;
    type Reply: Serialize + DeserializeOwned + Send;
    /// What this release can follow. Nodes tell it to each other even while they cannot follow the log.
    const LEVEL: u32 = 0;

    /// Commands that come within this time of an entry share the next. Each entry wakes every member several times.
    const ENTRY_SPACING: Duration = Duration::ZERO;

    fn apply(&mut self, at: Applied, command: Self::Command) -> Self::Reply;

    /// Called just before [`Applied::ahead_ns`] changes, with the new time and the old value.
    fn before_clocks_change(&mut self, _at: Applied) {}

    /// Called before the first command after an outage that may have been longer than the entries' times say.
    fn after_unmeasured_outage(&mut self, _at: Applied) {}

    /// Called where an operator's override has cut the log, so that later commands may have been lost.
    fn after_override(&mut self) {}

    /// Fails once the state has moved on to what only a later release understands. The replica then stops following,
    /// says why, and leaves its disk as it is.
    fn check_release(&self) -> Result<(), Unreadable> {
        Ok(())
    }

    /// Reads a command that the first release logged, before commands were tagged.
    fn read_first_form_command(_bytes: &[u8]) -> Result<Self::Command, Unreadable> {
        Err(Unreadable::because("it is not tagged"))
    }

    /// The same for a snapshot, which also held [`Applied::ahead_ns`].
    fn read_first_form(_bytes: &[u8]) -> Result<(Self, i64), Unreadable> {
        Err(Unreadable::because("it is not tagged"))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    /// Counts commands, from 1.
    pub index: u64,
    /// Cluster time when the leader took the command. It never goes back.
    pub time_ns: i64,
    /// How far cluster time is ahead of the voters' clocks: zero unless most of them were once set back.
    /// A snapshot holds it apart, since the first form lacked it.
    #[serde(skip)]
    pub ahead_ns: i64,
}

impl Applied {
    /// The time by the voters' clocks, which is the one to show.
    pub fn wall_ns(self) -> i64 {
        self.time_ns - self.ahead_ns
    }
}

/// A [`State`] seen through bytes, so that the rest of this crate is compiled once and has no type parameter.
pub(crate) trait Opaque: Any + Send + Sync {
    fn apply_encoded(&mut self, at: Applied, command: &[u8]) -> Result<Bytes, Unreadable>;
    fn before_clocks_change(&mut self, at: Applied);
    fn after_unmeasured_outage(&mut self, at: Applied);
    fn after_override(&mut self);
    fn encode_with(&self, bookkeeping: &Bookkeeping) -> Vec<u8>;
}

impl<S: State> Opaque for S {
    fn apply_encoded(&mut self, at: Applied, command: &[u8]) -> Result<Bytes, Unreadable> {
        let command = tagged::decode(command).or_else(|cause| S::read_first_form_command(command).or(Err(cause)))?;
        let reply = self.apply(at, command);
        self.check_release().map(|()| tagged::encode(&reply).into())
    }

    fn before_clocks_change(&mut self, at: Applied) {
        State::before_clocks_change(self, at);
    }

    fn after_unmeasured_outage(&mut self, at: Applied) {
        State::after_unmeasured_outage(self, at);
    }

    fn after_override(&mut self) {
        State::after_override(self);
    }

    fn encode_with(&self, bookkeeping: &Bookkeeping) -> Vec<u8> {
        tagged::encode_compressed(&(bookkeeping, (self, bookkeeping.applied.ahead_ns)))
    }
}

fn decode<S: State>(bytes: &[u8]) -> Result<Image, Unreadable> {
    let (mut bookkeeping, (state, ahead_ns)): (Bookkeeping, (S, i64)) = if tagged::is_tagged(bytes) {
        tagged::decode(bytes)?
    } else {
        let (bookkeeping, rest) = postcard::take_from_bytes(bytes).map_err(Unreadable::because)?;
        (bookkeeping, S::read_first_form(rest)?)
    };
    bookkeeping.applied.ahead_ns = ahead_ns;
    state.check_release()?;
    Ok(Image { bookkeeping, state: Box::new(state) })
}

/// The state in what [`Replica::snapshot`](crate::Replica::snapshot) gave.
pub fn read_snapshot<S: State>(snapshot: &[u8]) -> Result<(Applied, S), Unreadable> {
    let Image { bookkeeping, state } = decode::<S>(snapshot)?;
    Ok((bookkeeping.applied, *(state as Box<dyn Any>).downcast().expect("it was made as an S")))
}

/// The constructors of one type of [`State`].
#[derive(Clone, Copy)]
pub(crate) struct Kind {
    pub level: u32,
    pub entry_spacing: Duration,
    new: fn() -> Box<dyn Opaque>,
    decode: fn(&[u8]) -> Result<Image, Unreadable>,
}

impl Kind {
    pub fn of<S: State>() -> Self {
        Self { level: S::LEVEL, entry_spacing: S::ENTRY_SPACING, new: || Box::new(S::default()), decode: decode::<S> }
    }

    pub fn empty(self) -> Image {
        Image { bookkeeping: Bookkeeping::default(), state: (self.new)() }
    }

    pub fn decode(self, bytes: &[u8]) -> io::Result<Image> {
        (self.decode)(bytes).map_err(unreadable)
    }
}

fn unreadable(cause: Unreadable) -> io::Error {
    io::Error::new(io::ErrorKind::Unsupported, format!("this node must be upgraded to follow the catalog: {cause}"))
}

/// All that a prefix of the log adds up to.
pub(crate) struct Image {
    pub bookkeeping: Bookkeeping,
    pub state: Box<dyn Opaque>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Bookkeeping {
    pub last: Option<LogId>,
    pub applied: Applied,
    pub membership: Membership,
    pub ids_used: BTreeSet<NodeId>,
    /// The most voters that the cluster ever had, which tells whether its founding was completed.
    pub voters_most: usize,
}

impl Bookkeeping {
    pub fn is_removed(&self, id: NodeId) -> bool {
        self.ids_used.contains(&id) && self.membership.get_node(&id).is_none()
    }
}

impl Image {
    /// Gives a reply for each command in the entry.
    pub fn apply(&mut self, entry: &Entry) -> io::Result<Vec<Bytes>> {
        let (bookkeeping, mut replies) = (&mut self.bookkeeping, Vec::new());
        if overrides_until(Some(entry.log_id)) > overrides_until(bookkeeping.last) {
            self.state.after_override();
        }
        match &entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Normal(batch) => {
                bookkeeping.applied.time_ns = bookkeeping.applied.time_ns.max(batch.time_ns);
                if batch.commands.is_empty() {
                    self.state.after_unmeasured_outage(bookkeeping.applied);
                }
                // Each entry that is under way while the clocks change gives a slightly different figure.
                if (batch.ahead_ns - bookkeeping.applied.ahead_ns).abs() > CORRECTION_NS_MAX {
                    self.state.before_clocks_change(bookkeeping.applied);
                    bookkeeping.applied.ahead_ns = batch.ahead_ns - batch.ahead_ns % MILLISECOND_NS;
                }
                for command in &batch.unbundled().map_err(unreadable)? {
                    bookkeeping.applied.index += 1;
                    replies.push(self.state.apply_encoded(bookkeeping.applied, command).map_err(unreadable)?);
                }
            }
            EntryPayload::Membership(membership) => {
                bookkeeping.ids_used.extend(membership.nodes().map(|(id, _)| *id));
                bookkeeping.membership = Membership::new(Some(entry.log_id), membership.clone());
                bookkeeping.voters_most = bookkeeping.voters_most.max(settled_voters(&bookkeeping.membership));
            }
        }
        bookkeeping.last = Some(entry.log_id);
        Ok(replies)
    }

    pub fn encode(&self) -> Bytes {
        self.state.encode_with(&self.bookkeeping).into()
    }
}
