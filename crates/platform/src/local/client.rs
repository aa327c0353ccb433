//! The calling side of one connection.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::AsyncRead;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::timeout;

use super::server::Server;
use super::tcp::runtime_for;
use super::tls::Security;
use super::wire::{self, CALLS_MAX, Frame, Stream};
use crate::{NetError, Service};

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
    unsent: Vec<Bytes>,
    answer: oneshot::Sender<Answer>,
}

/// Frees a call when its caller stops waiting, so that a stalled peer pins no memory.
struct Waiting<'a>(&'a Mutex<Calls>, u64);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.lock().waiting.remove(&self.1);
    }
}

impl Connection {
    pub fn open(address: String, service: Service, server: &Server) -> Self {
        let (queue, mut queued) = mpsc::channel(CALLS_MAX);
        let calls = Arc::new(Mutex::new(Calls::default()));
        let (shared, security) = (calls.clone(), server.security.clone());
        runtime_for(service, &server.runtime).spawn(async move {
            if let Err(cause) = exchange(&address, service, security, &mut queued, &shared).await {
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
        let call = self.calls.lock().add(Call { unsent: request, answer })?;
        let _waiting = Waiting(&self.calls, call);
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

    fn take_request(&mut self, call: u64) -> Option<Frame<Vec<Bytes>>> {
        Some(Frame { call, refused: false, body: std::mem::take(&mut self.waiting.get_mut(&call)?.unsent) })
    }

    fn fail(&mut self, address: &str, cause: io::Error) {
        let was_refused = cause.kind() == ErrorKind::PermissionDenied;
        let reason = format!("{address}: {cause}");
        let failure = if was_refused { NetError::Refused(reason) } else { NetError::NoAnswer(reason) };
        self.waiting.drain().for_each(|(_, call)| drop(call.answer.send(Err(failure.clone()))));
        self.failure = Some(failure);
    }
}

async fn connect(address: &str, service: Service, security: &mut Security) -> io::Result<Box<dyn Stream>> {
    let mut socket = TcpStream::connect(address).await?;
    wire::tune(&socket)?;
    wire::send_greeting(&mut socket, service).await?;
    wire::read_greeting(&mut socket).await.map_err(as_refusal)?;
    security.connect(address, socket).await.map_err(as_refusal)
}

fn as_refusal(cause: io::Error) -> io::Error {
    if cause.kind() == ErrorKind::InvalidData { io::Error::new(ErrorKind::PermissionDenied, cause) } else { cause }
}

async fn exchange(
    address: &str,
    service: Service,
    mut security: Security,
    queued: &mut mpsc::Receiver<u64>,
    calls: &Mutex<Calls>,
) -> io::Result<()> {
    let (reader, writer) = wire::split(timeout(CONNECT_LIMIT, connect(address, service, &mut security)).await??);
    tokio::select! {
        biased;
        cause = security.outdated() => Err(cause),
        ended = read_answers(reader, calls) => ended,
        ended = wire::write_frames(writer, queued, |call| calls.lock().take_request(call)) => ended,
    }
}

async fn read_answers(mut reader: impl AsyncRead + Unpin, calls: &Mutex<Calls>) -> io::Result<()> {
    loop {
        let Frame { call, refused, body } = wire::read_frame(&mut reader).await?;
        let answer = if refused { Err(NetError::Refused(String::from_utf8_lossy(&body).into())) } else { Ok(body) };
        if let Some(call) = calls.lock().waiting.remove(&call) {
            drop(call.answer.send(answer));
        }
    }
}
