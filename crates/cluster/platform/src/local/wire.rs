//! The bytes between two nodes: a greeting from each side, then numbered frames both ways. A frame's body
//! comes in pieces, and an empty piece abandons it.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncBufRead, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::net::TcpStream;
use tokio::sync::mpsc;

use super::gate::Pass;
use crate::{Class, MESSAGE_BYTES_MAX, Service};

/// No HTTP request starts with these bytes, so a web page cannot make a browser pose as a node.
const MAGIC: [u8; 8] = *b"\0reqpath";
/// Changes with the framing alone. Messages are tagged, so that releases can differ in them.
const PROTOCOL_VERSION: u8 = 2;
/// In the error of a call to a node that is alive, but of a release that this one cannot talk to.
pub const OTHER_PROTOCOL: &str = "it speaks protocol";
/// Small frames share a system call; parts larger than this go straight between their memory and the socket.
const BUFFER_BYTES: usize = 32 << 10;
/// Calls that one connection carries at once.
pub(super) const CALLS_MAX: usize = 4096;

pub(super) type Channel = (Service, Class);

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

pub(super) async fn send_greeting(socket: &mut TcpStream, (service, class): Channel) -> io::Result<()> {
    socket.write_all(&[&MAGIC[..], &[PROTOCOL_VERSION, (class as u8) << 4 | service as u8]].concat()).await
}

pub(super) async fn read_greeting(socket: &mut TcpStream) -> io::Result<Channel> {
    let mut greeting = [0; MAGIC.len() + 2];
    socket.read_exact(&mut greeting).await?;
    match greeting {
        [magic @ .., _, _] if magic != MAGIC => Err(invalid("it is not a reqpath node")),
        [.., PROTOCOL_VERSION, channel] => {
            postcard::from_bytes(&[channel & 15, channel >> 4]).map_err(|_| invalid("unknown service"))
        }
        [.., version, _] => Err(invalid(format!("{OTHER_PROTOCOL} {version}, and this node {PROTOCOL_VERSION}"))),
    }
}

pub(super) struct Frame<Body> {
    pub call: u64,
    pub kind: Kind,
    pub body: Body,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Message,
    /// The body is the reason.
    Refusal,
    /// The caller has given up.
    Cancel,
}

pub(super) fn split(stream: Box<dyn Stream>) -> (impl AsyncBufRead + Unpin, impl AsyncWrite + Unpin) {
    let (reader, writer) = tokio::io::split(stream);
    (BufReader::with_capacity(BUFFER_BYTES, reader), BufWriter::with_capacity(BUFFER_BYTES, writer))
}

pub(super) async fn read_frame(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Frame<Bytes>> {
    let (call, kind, length) = (reader.read_u64().await?, reader.read_u8().await?, reader.read_u32().await? as usize);
    let kind = [Kind::Message, Kind::Refusal, Kind::Cancel].get(usize::from(kind)).copied();
    let kind = kind.ok_or_else(|| invalid("a frame is of an unknown kind"))?;
    if length > MESSAGE_BYTES_MAX {
        return Err(invalid(format!("a frame of {length} bytes is over the limit")));
    }
    let mut body = Vec::with_capacity(length);
    while body.len() < length {
        let piece_bytes = reader.read_u32().await? as usize;
        if piece_bytes == 0 {
            return Ok(Frame { call, kind: Kind::Cancel, body: Bytes::new() });
        } else if piece_bytes > length - body.len() {
            return Err(invalid("a piece is longer than its frame"));
        }
        let mut piece = (&mut body).limit(piece_bytes);
        while piece.has_remaining_mut() {
            if reader.read_buf(&mut piece).await? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
    }
    Ok(Frame { call, kind, body: body.into() })
}

/// Writes the frame that `prepare` gives for each queued item, for as long as its call is wanted, until the queue closes.
pub(super) async fn write_frames<Item>(
    (mut writer, pass): (impl AsyncWrite + Unpin, &Pass),
    queue: &mut mpsc::Receiver<Item>,
    mut prepare: impl FnMut(Item) -> Frame<Vec<Bytes>>,
    is_wanted: impl Fn(u64) -> bool,
) -> io::Result<()> {
    while let Some(item) = queue.recv().await {
        let Frame { call, kind, body } = prepare(item);
        let (mut left_bytes, mut parts) = (body.iter().map(Bytes::len).sum::<usize>(), VecDeque::from(body));
        writer.write_u64(call).await?;
        writer.write_u8(kind as u8).await?;
        writer.write_u32(left_bytes as u32).await?;
        while left_bytes > 0 {
            let piece_bytes = pass.ask(left_bytes);
            if piece_bytes == 0 {
                writer.flush().await?;
                pass.turn().await;
            } else if is_wanted(call) {
                write_piece(&mut writer, &mut parts, piece_bytes).await?;
                left_bytes -= piece_bytes;
            } else {
                writer.write_u32(0).await?;
                break;
            }
        }
        if queue.is_empty() {
            writer.flush().await?;
        }
    }
    Ok(())
}

async fn write_piece(
    writer: &mut (impl AsyncWrite + Unpin),
    parts: &mut VecDeque<Bytes>,
    mut bytes: usize,
) -> io::Result<()> {
    writer.write_u32(bytes as u32).await?;
    while bytes > 0 {
        let part = parts.front_mut().expect("a piece is within its frame");
        let taken = part.split_to(bytes.min(part.len()));
        parts.pop_front_if(|part| part.is_empty());
        bytes -= taken.len();
        writer.write_all(&taken).await?;
    }
    Ok(())
}
