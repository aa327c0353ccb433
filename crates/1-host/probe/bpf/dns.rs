//! A resolver's socket is gone with its answer, long before its packets are read.

use crate::abi::Field::*;
use crate::abi::{Action, Event};
use crate::kernel::{get, read, read_user};
use crate::machine::{CALL_ARGUMENTS, SENDTO};
use crate::sockets::inode;
use crate::watch::{Task, emit};

const IPPROTO_UDP: u16 = 17;
const DNS_PORT: u16 = 53;
/// In a `sockaddr_in` and a `sockaddr_in6`.
const ADDRESS_PORT: u64 = 2;

#[inline(always)]
pub unsafe fn report_query<const T: bool>(task: Task, sock: u64) -> Option<()> {
    (get::<T, u16>(sock, Protocol) == IPPROTO_UDP).then_some(())?;
    let mut port: u16 = read(sock, PeerPort);
    if port == 0 && task.system_call() == SENDTO {
        port = read_user(task.registers().register::<u64>(CALL_ARGUMENTS[4]) + ADDRESS_PORT);
    }
    (u16::from_be(port) == DNS_PORT).then_some(())?;
    let event = &mut Event::default();
    task.begin(event, Action::Ask)?;
    (event.socket, event.ports) = (inode(sock)?, [u16::from_be(read(sock, LocalPort)), DNS_PORT]);
    emit(event)
}
