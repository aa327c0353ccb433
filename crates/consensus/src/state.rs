//! The user's state machine, and our own books beside it.

use std::any::Any;
use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use openraft::EntryPayload;
use reqpath_platform::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::clock::CORRECTION_NS_MAX;
use crate::types::{Entry, LogId, Membership, encode};
use crate::voters::settled_voters;

const MILLISECOND_NS: i64 = 1_000_000;

/// `apply` must be deterministic and touch nothing but `self`: it also runs on a second copy, to make snapshots.
pub trait State: Default + Serialize + DeserializeOwned + Send + Sync + 'static {
    type Command: Serialize + DeserializeOwned + Send;
    type Reply: Serialize + DeserializeOwned + Send;

    fn apply(&mut self, at: Applied, command: Self::Command) -> Self::Reply;

    /// Called just before [`Applied::ahead_ns`] changes, with the new time and the old value.
    fn before_clocks_change(&mut self, _at: Applied) {}

    /// Called before the first command after an outage that may have been longer than the entries' times say.
    fn after_unmeasured_outage(&mut self, _at: Applied) {}

    /// What the state has gained since its first stored form. A snapshot holds it last, and an older one lacks it.
    fn encode_appendix(&self) -> Vec<u8> {
        Vec::new()
    }

    fn decode_appendix(&mut self, _bytes: &[u8]) -> postcard::Result<()> {
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    /// Counts commands, from 1.
    pub index: u64,
    /// Cluster time when the leader took the command. It never goes back.
    pub time_ns: i64,
    /// How far cluster time is ahead of the voters' clocks: zero unless most of them were once set back.
    /// A snapshot holds it after the state, since the first format lacked it.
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
    fn apply_encoded(&mut self, at: Applied, command: &[u8]) -> postcard::Result<Bytes>;
    fn before_clocks_change(&mut self, at: Applied);
    fn after_unmeasured_outage(&mut self, at: Applied);
    fn encode_after(&self, prefix: Vec<u8>, ahead_ns: i64) -> postcard::Result<Vec<u8>>;
}

impl<S: State> Opaque for S {
    fn apply_encoded(&mut self, at: Applied, command: &[u8]) -> postcard::Result<Bytes> {
        Ok(encode(&self.apply(at, postcard::from_bytes(command)?)))
    }

    fn before_clocks_change(&mut self, at: Applied) {
        State::before_clocks_change(self, at);
    }

    fn after_unmeasured_outage(&mut self, at: Applied) {
        State::after_unmeasured_outage(self, at);
    }

    fn encode_after(&self, prefix: Vec<u8>, ahead_ns: i64) -> postcard::Result<Vec<u8>> {
        let mut bytes = postcard::to_extend(&(self, ahead_ns), prefix)?;
        bytes.extend(self.encode_appendix());
        Ok(bytes)
    }
}

fn decode<S: State>(bytes: &[u8]) -> postcard::Result<Decoded> {
    let (mut state, rest) = postcard::take_from_bytes::<S>(bytes)?;
    let (ahead_ns, appendix) = if rest.is_empty() { (0, rest) } else { postcard::take_from_bytes(rest)? };
    if !appendix.is_empty() {
        state.decode_appendix(appendix)?;
    }
    Ok((Box::new(state), ahead_ns))
}

/// The constructors of one type of [`State`].
#[derive(Clone, Copy)]
pub(crate) struct Kind {
    new: fn() -> Box<dyn Opaque>,
    decode: fn(&[u8]) -> postcard::Result<Decoded>,
}

/// A state, and [`Applied::ahead_ns`].
type Decoded = (Box<dyn Opaque>, i64);

impl Kind {
    pub fn of<S: State>() -> Self {
        Self { new: || Box::new(S::default()), decode: decode::<S> }
    }

    pub fn empty(self) -> Image {
        Image { books: Books::default(), state: (self.new)() }
    }

    pub fn decode(self, bytes: &[u8]) -> io::Result<Image> {
        let (mut books, rest) = postcard::take_from_bytes::<Books>(bytes).map_err(unreadable)?;
        let (state, ahead_ns) = (self.decode)(rest).map_err(unreadable)?;
        books.applied.ahead_ns = ahead_ns;
        Ok(Image { books, state })
    }
}

fn unreadable(cause: postcard::Error) -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidData,
        format!("the catalog is in a form that this version cannot read: {cause}"),
    )
}

/// All that a prefix of the log adds up to.
pub(crate) struct Image {
    pub books: Books,
    pub state: Box<dyn Opaque>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Books {
    pub last: Option<LogId>,
    pub applied: Applied,
    pub membership: Membership,
    pub ids_used: BTreeSet<NodeId>,
    /// The most voters that the cluster ever had, which tells whether its founding was completed.
    pub voters_most: usize,
}

impl Books {
    pub fn is_removed(&self, id: NodeId) -> bool {
        self.ids_used.contains(&id) && self.membership.get_node(&id).is_none()
    }
}

impl Image {
    /// Gives a reply for each command in the entry.
    pub fn apply(&mut self, entry: &Entry) -> io::Result<Vec<Bytes>> {
        let (books, mut replies) = (&mut self.books, Vec::new());
        match &entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Normal(batch) => {
                books.applied.time_ns = books.applied.time_ns.max(batch.time_ns);
                if batch.commands.is_empty() {
                    self.state.after_unmeasured_outage(books.applied);
                }
                // Each entry that is under way while the clocks change gives a slightly different figure.
                if (batch.ahead_ns - books.applied.ahead_ns).abs() > CORRECTION_NS_MAX {
                    self.state.before_clocks_change(books.applied);
                    books.applied.ahead_ns = batch.ahead_ns - batch.ahead_ns % MILLISECOND_NS;
                }
                for command in &batch.commands {
                    books.applied.index += 1;
                    replies.push(self.state.apply_encoded(books.applied, command).map_err(unreadable)?);
                }
            }
            EntryPayload::Membership(membership) => {
                books.ids_used.extend(membership.nodes().map(|(id, _)| *id));
                books.membership = Membership::new(Some(entry.log_id), membership.clone());
                books.voters_most = books.voters_most.max(settled_voters(&books.membership));
            }
        }
        books.last = Some(entry.log_id);
        Ok(replies)
    }

    pub fn encode(&self) -> io::Result<Bytes> {
        let bytes = self.state.encode_after(encode(&self.books).into(), self.books.applied.ahead_ns);
        bytes.map(Bytes::from).map_err(io::Error::other)
    }
}
