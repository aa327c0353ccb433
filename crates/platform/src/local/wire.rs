//! The bytes between two nodes: a greeting from each side, then numbered frames both ways.

use std::io::{self, ErrorKind};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncBufRead, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::net::TcpStream;
use tokio::sync::mpsc;

use crate::{MESSAGE_BYTES_MAX, Service};

/// No HTTP request starts with these bytes, so a web page cannot make a browser pose as a node.
const MAGIC: [u8; 8] = *b"\0reqpath";
/// Changes with the format of any message between nodes.
const PROTOCOL_VERSION: u8 = 2;
/// Small frames share a system call; parts larger than this go straight between their memory and the socket.
const BUFFER_BYTES: usize = 32 << 10;
/// Calls that one connection carries at once.
pub(super) const CALLS_MAX: usize = 4096;

pub(super) trait Stream: AsyncRead + AsyncWrite + Send + Unpin + 'static {}
impl<S: AsyncRead + AsyncWrite + Send + Unpin + 'static> Stream for S {}

fn invalid(reason: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, reason.into())
}

/// Has the kernel close a connection whose peer acknowledges nothing for 2 s. Left alone, TCP backs off for minutes
/// and outlasts the partition. Unlike pings of our own, this does not mistake a busy peer for a dead one.
pub(super) fn tune(socket: &TcpStream) -> io::Result<()> {
    let second = Duration::from_secs(1);
    let options = SockRef::from(socket);
    options.set_tcp_keepalive(&TcpKeepalive::new().with_time(second).with_interval(second))?;
    #[cfg(target_os = "linux")]
    options.set_tcp_user_timeout(Some(2 * second))?;
    socket.set_nodelay(true)
}

pub(super) async fn send_greeting(socket: &mut TcpStream, service: Service) -> io::Result<()> {
    socket.write_all(&[&MAGIC[..], &[PROTOCOL_VERSION, service as u8]].concat()).await
}

pub(super) async fn read_greeting(socket: &mut TcpStream) -> io::Result<Service> {
    let mut greeting = [0; MAGIC.len() + 2];
    socket.read_exact(&mut greeting).await?;
    match greeting {
        [magic @ .., _, _] if magic != MAGIC => Err(invalid("it is not a reqpath node")),
        [.., PROTOCOL_VERSION, service] => postcard::from_bytes(&[service]).map_err(|_| invalid("unknown service")),
        [.., version, _] => Err(invalid(format!("it speaks protocol {version}, and this node {PROTOCOL_VERSION}"))),
    }
}

pub(super) struct Frame<Body> {
    pub call: u64,
    /// If so, the body is the reason.
    pub refused: bool,
    pub body: Body,
}

pub(super) fn split(stream: Box<dyn Stream>) -> (impl AsyncBufRead + Unpin, impl AsyncWrite + Unpin) {
    let (reader, writer) = tokio::io::split(stream);
    (BufReader::with_capacity(BUFFER_BYTES, reader), BufWriter::with_capacity(BUFFER_BYTES, writer))
}

pub(super) async fn read_frame(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Frame<Bytes>> {
    let (call, refused, length) = (reader.read_u64().await?, reader.read_u8().await? != 0, reader.read_u32().await?);
    let length = length as usize;
    if length > MESSAGE_BYTES_MAX {
        return Err(invalid(format!("a frame of {length} bytes is over the limit")));
    }
    let mut body = Vec::with_capacity(length).limit(length);
    while body.has_remaining_mut() {
        if reader.read_buf(&mut body).await? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(Frame { call, refused, body: body.into_inner().into() })
}

/// Writes the frame that `prepare` gives for each queued item, until the queue closes.
pub(super) async fn write_frames<Item>(
    mut writer: impl AsyncWrite + Unpin,
    queue: &mut mpsc::Receiver<Item>,
    mut prepare: impl FnMut(Item) -> Option<Frame<Vec<Bytes>>>,
) -> io::Result<()> {
    while let Some(item) = queue.recv().await {
        if let Some(frame) = prepare(item) {
            writer.write_u64(frame.call).await?;
            writer.write_u8(frame.refused.into()).await?;
            writer.write_u32(frame.body.iter().map(|part| part.len() as u32).sum()).await?;
            for part in frame.body {
                writer.write_all(&part).await?;
            }
        }
        if queue.is_empty() {
            writer.flush().await?;
        }
    }
    Ok(())
}
