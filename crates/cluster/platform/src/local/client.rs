//! The calling side of one connection.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::AsyncRead;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::timeout;

use super::gate::{Gate, Pass};
use super::notices;
use super::server::Server;
use super::tcp::runtime_for;
use super::tls::Security;
use super::wire::{self, CALLS_MAX, Channel, Frame, Kind, Stream};
use crate::NetError;

/// The kernel repeats a lost SYN after 1 s and then ever more slowly; a new attempt is quicker.
const CONNECT_LIMIT: Duration = Duration::from_millis(1500);

type Answer = Result<Bytes, NetError>;

/// Connects at once, and serves until its first failure.
pub(super) struct Connection {
    queue: mpsc::Sender<u64>,
    calls: Arc<Mutex<Calls>>,
    room: Semaphore,
}

/// The calls whose callers still wait.
#[derive(Default)]
struct Calls {
    last: u64,
    waiting: HashMap<u64, Call>,
    failure: Option<NetError>,
}

struct Call {
    unsent: Option<Vec<Bytes>>,
    answer: oneshot::Sender<Answer>,
}

/// Frees a call when its caller stops waiting, so that a stalled peer pins no memory, and tells the peer.
struct Waiting<'a>(&'a Connection, u64);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if self.0.calls.lock().waiting.remove(&self.1).is_some_and(|call| call.unsent.is_none()) {
            // With a full queue the peer merely answers in vain.
            let _ = self.0.queue.try_send(self.1);
        }
    }
}

impl Connection {
    pub fn open(address: String, channel: Channel, server: &Server) -> Self {
        let (queue, mut queued) = mpsc::channel(CALLS_MAX);
        let calls = Arc::new(Mutex::new(Calls::default()));
        let (shared, security, gate) = (calls.clone(), server.security.clone(), server.gate.clone());
        runtime_for(channel.0, &server.runtime).spawn(async move {
            if let Err(cause) = exchange(&address, channel, security, &gate, &mut queued, &shared).await {
                shared.lock().fail(&address, cause);
            }
        });
        Self { queue, calls, room: Semaphore::new(CALLS_MAX) }
    }

    pub fn has_failed(&self) -> bool {
        self.calls.lock().failure.is_some()
    }

    pub async fn call(&self, request: Vec<Bytes>) -> Answer {
        let _room = self.room.acquire().await;
        let (answer, answered) = oneshot::channel();
        let call = self.calls.lock().add(Call { unsent: Some(request), answer })?;
        let _waiting = Waiting(self, call);
        // A closed queue means that the connection failed, which answers every call.
        let _ = self.queue.send(call).await;
        answered.await.unwrap_or_else(|_| Err(NetError::NoAnswer("this node is stopping".into())))
    }
}

impl Calls {
    fn add(&mut self, call: Call) -> Result<u64, NetError> {
        self.failure.clone().map_or(Ok(()), Err)?;
        self.last += 1;
        self.waiting.insert(self.last, call);
        Ok(self.last)
    }

    fn next_frame(&mut self, call: u64) -> Frame<Vec<Bytes>> {
        match self.waiting.get_mut(&call).and_then(|call| call.unsent.take()) {
            Some(body) => Frame { call, kind: Kind::Message, body },
            None => Frame { call, kind: Kind::Cancel, body: Vec::new() },
        }
    }

    fn fail(&mut self, address: &str, cause: io::Error) {
        let was_refused = cause.kind() == ErrorKind::PermissionDenied;
        let reason = format!("{address}: {cause}");
        let failure = if was_refused { NetError::Refused(reason) } else { NetError::NoAnswer(reason) };
        self.waiting.drain().for_each(|(_, call)| drop(call.answer.send(Err(failure.clone()))));
        self.failure = Some(failure);
    }
}

async fn connect(
    address: &str,
    channel: Channel,
    security: &mut Security,
    gate: &Arc<Gate>,
) -> io::Result<(Pass, Box<dyn Stream>)> {
    let peers = Vec::from_iter(tokio::net::lookup_host(address).await?);
    peers.iter().copied().for_each(notices::announce);
    let began = Instant::now();
    let mut socket = TcpStream::connect(&peers[..]).await?;
    gate.note_round_trip(address, began.elapsed());
    wire::tune(&socket)?;
    wire::send_greeting(&mut socket, channel).await?;
    wire::read_greeting(&mut socket).await.map_err(as_refusal)?;
    Ok((gate.pass(&socket, channel.1), security.connect(address, socket).await.map_err(as_refusal)?))
}

fn as_refusal(cause: io::Error) -> io::Error {
    if cause.kind() == ErrorKind::InvalidData { io::Error::new(ErrorKind::PermissionDenied, cause) } else { cause }
}

async fn exchange(
    address: &str,
    channel: Channel,
    mut security: Security,
    gate: &Arc<Gate>,
    queued: &mut mpsc::Receiver<u64>,
    calls: &Mutex<Calls>,
) -> io::Result<()> {
    let (pass, stream) = timeout(CONNECT_LIMIT, connect(address, channel, &mut security, gate)).await??;
    let (reader, writer) = wire::split(stream);
    let is_wanted = |call| calls.lock().waiting.contains_key(&call);
    tokio::select! {
        biased;
        cause = security.outdated() => Err(cause),
        ended = read_answers(reader, calls) => ended,
        ended = wire::write_frames((writer, &pass), queued, |call| calls.lock().next_frame(call), is_wanted) => ended,
    }
}

async fn read_answers(mut reader: impl AsyncRead + Unpin, calls: &Mutex<Calls>) -> io::Result<()> {
    loop {
        let Frame { call, kind, body } = wire::read_frame(&mut reader).await?;
        let answer = match kind {
            Kind::Message => Ok(body),
            Kind::Refusal | Kind::Cancel => Err(NetError::Refused(String::from_utf8_lossy(&body).into())),
        };
        if let Some(call) = calls.lock().waiting.remove(&call) {
            drop(call.answer.send(answer));
        }
    }
}
