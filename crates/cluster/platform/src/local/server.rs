//! The answering side of connections.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use rustix::process::{Resource, getrlimit};
use tokio::io::AsyncRead;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::gate::{Gate, Pass};
use super::places::{Place, Places};
use super::tcp::runtime_for;
use super::tls::Security;
use super::wire::{self, CALLS_MAX, Frame, Kind, Stream};
use crate::network::dispatch;
use crate::{Class, Handler, MESSAGE_BYTES_MAX, Service};

const GREETING_LIMIT: Duration = Duration::from_secs(2);
/// Connections that have not yet shown that they are a node's.
const STRANGERS_MAX: u64 = 512;

pub(super) struct Server {
    pub handlers: RwLock<BTreeMap<Service, Arc<dyn Handler>>>,
    pub runtime: Handle,
    pub security: Security,
    pub gate: Arc<Gate>,
}

/// The calls whose callers still wait, until their answers are written. Dropping the sender cancels one.
type Wanted = Mutex<HashMap<u64, oneshot::Sender<()>>>;

/// The HTTP port may take half of a low open-file limit, so this leaves a quarter to files and peers. A node raises its limit
/// to the hard one.
fn strangers_max() -> usize {
    getrlimit(Resource::Nofile).maximum.map_or(STRANGERS_MAX, |files_max| STRANGERS_MAX.min(files_max / 4)) as usize
}

impl Server {
    /// Dropping this future closes every connection that it accepted.
    pub async fn accept(self: Arc<Self>, listener: TcpListener) {
        let (mut strangers, mut connections) = (Places::new(strangers_max()), JoinSet::new());
        loop {
            while connections.try_join_next().is_some() {}
            match listener.accept().await {
                Ok((socket, peer)) => {
                    let served = self.clone().greet_and_serve(socket, strangers.take(peer.ip()).await);
                    connections.spawn(async move {
                        served.await.unwrap_or_else(|cause| tracing::debug!(%peer, %cause, "connection closed"));
                    });
                }
                Err(cause) => {
                    tracing::warn!(%cause, "cannot accept a connection");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }

    async fn greet_and_serve(self: Arc<Self>, mut socket: TcpStream, stranger: Place) -> io::Result<()> {
        wire::tune(&socket)?;
        // Greeting first tells a peer of another version why it is turned away.
        wire::send_greeting(&mut socket, (Service::Consensus, Class::Control)).await?;
        let (service, class) =
            timeout(GREETING_LIMIT, stranger.unless_evicted(wire::read_greeting(&mut socket))).await??;
        // A socket is polled by the runtime that it is registered with, so it has to move along with its task.
        let (socket, runtime, mut task) = (socket.into_std()?, runtime_for(service, &self.runtime), JoinSet::new());
        let served = async move {
            let mut security = self.security.clone();
            let socket = TcpStream::from_std(socket)?;
            let pass = self.gate.pass(&socket, class);
            let stream = timeout(GREETING_LIMIT, stranger.unless_evicted(security.accept(socket))).await??;
            drop(stranger);
            self.serve((stream, pass), service, security).await
        };
        task.spawn_on(served, &runtime);
        task.join_next().await.expect("one task was started")?
    }

    async fn serve(
        &self,
        (stream, pass): (Box<dyn Stream>, Pass),
        service: Service,
        mut security: Security,
    ) -> io::Result<()> {
        let (reader, writer) = wire::split(stream);
        let (answers, mut ready) = mpsc::channel(CALLS_MAX);
        let (wanted, mut written) = (Wanted::default(), None);
        let prepare = |answer: Frame<_>| {
            written.replace(answer.call).map(|call| wanted.lock().remove(&call));
            answer
        };
        tokio::select! {
            biased;
            cause = security.outdated() => Err(cause),
            ended = wire::write_frames((writer, &pass), &mut ready, prepare, |call| wanted.lock().contains_key(&call)) => ended,
            ended = self.read_requests(reader, service, answers, &wanted) => ended,
        }
    }

    /// Stops reading, and so holds the peer back, while too many calls or bytes are being handled.
    async fn read_requests(
        &self,
        mut reader: impl AsyncRead + Unpin,
        service: Service,
        answers: mpsc::Sender<Frame<Vec<Bytes>>>,
        wanted: &Wanted,
    ) -> io::Result<()> {
        let bytes_free = Arc::new(Semaphore::new(MESSAGE_BYTES_MAX));
        while let Ok(slot) = answers.clone().reserve_owned().await {
            let Frame { call, kind, body } = wire::read_frame(&mut reader).await?;
            if kind == Kind::Cancel {
                wanted.lock().remove(&call);
                continue;
            }
            let held = bytes_free.clone().acquire_many_owned(body.len() as u32).await;
            let handler = self.handlers.read().get(&service).cloned();
            let (wish, given_up) = oneshot::channel();
            wanted.lock().insert(call, wish);
            tokio::spawn(async move {
                let is_cancellable = handler.as_ref().is_some_and(|handler| handler.is_cancellable());
                let answer = tokio::select! {
                    biased;
                    _ = given_up, if is_cancellable => return,
                    answer = dispatch(handler, body) => answer,
                };
                let kind = if answer.is_ok() { Kind::Message } else { Kind::Refusal };
                slot.send(Frame { call, kind, body: vec![answer.unwrap_or_else(Bytes::from)] });
                drop(held);
            });
        }
        Ok(())
    }
}
