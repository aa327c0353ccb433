//! SQL Server's Tabular Data Stream, versions 7.1 to 7.4 (MS-TDS). A call is a client's message and the server's reply.
//! A connection has one at a time, or with MARS one in each of its sessions (MC-SMP).

mod reply;
mod request;

use reqpath_records::{Outcome, Protocol};
use rustc_hash::FxHashMap;

use self::request::{BATCH, BULK_LOAD, RPC, Request, TRANSACTION, headers_bytes};
use super::tls::record_bytes;
use crate::Role;
use crate::call::Stage;
use crate::calls::{Calls, Handover};
use crate::cursor::{Cursor, require};
use crate::parser::{Head, Match, Parser, Recognise, Sample, Step};
use crate::sql::{self, Prepared, Statement};

const HEADER_BYTES: u64 = 8;
const REPLY: u8 = 4;
const ATTENTION: u8 = 6;
const PRELOGIN: u8 = 18;
/// By password, by a token of Entra's, and by Kerberos.
const LOGINS: [u8; 3] = [LOGIN, 8, 17];

const LOGIN: u8 = 16;
const SESSION_MARK: u8 = 0x53;
const SESSION_HEADER_BYTES: u64 = 16;
const SESSION_DATA: u64 = 8;
const SESSIONS_MAX: usize = 1024;

const TLS_DATA: u8 = 23;
/// A statement's characters have two bytes.
const REQUEST_BYTES_MAX: usize = 2 * sql::MESSAGE_HEAD_BYTES;
/// How much of a reply is kept for an error that goes on in the next packet.
const KEPT_BYTES: usize = 2048;

struct Packet {
    /// Zero for a packet that only opens, closes or acknowledges a session.
    kind: u8,
    is_last: bool,
    session: Option<u16>,
    /// Where its payload begins.
    offset: usize,
    length: u64,
}

impl Packet {
    fn read(role: Role, bytes: &[u8]) -> Result<Packet, Step> {
        let (mut cursor, mut session, mut stated) = (Cursor::new(bytes), None, None);
        if bytes.first() == Some(&SESSION_MARK) {
            let flags = cursor.number(2)? & 0xff;
            require(flags.is_power_of_two() && flags <= SESSION_DATA)?;
            (session, stated) = (Some(cursor.little_endian(2)? as u16), Some(cursor.little_endian(4)?));
            cursor.take(8)?;
            if flags != SESSION_DATA {
                let (offset, length) = (SESSION_HEADER_BYTES as usize, SESSION_HEADER_BYTES);
                return require(stated == Some(length)).map(|()| Packet {
                    kind: 0,
                    is_last: false,
                    session,
                    offset,
                    length,
                });
            }
        }
        let (start, kind) = (cursor.offset(), cursor.number(1)? as u8);
        require(match role {
            Role::Client => {
                [BATCH, RPC, ATTENTION, BULK_LOAD, TRANSACTION, PRELOGIN].contains(&kind) || LOGINS.contains(&kind)
            }
            Role::Server => [REPLY, PRELOGIN].contains(&kind),
        })?;
        let status = cursor.number(1)?;
        require(status < 0x20)?;
        let length = start + cursor.number(2)?;
        require(length >= start + HEADER_BYTES && stated.is_none_or(|stated| stated == length))?;
        // The window is unused.
        require(cursor.take(4)?[3] == 0)?;
        Ok(Packet { kind, is_last: status & 1 == 1, session, offset: cursor.offset() as usize, length })
    }

    fn tag(&self) -> u64 {
        self.session.map_or(0, |session| u64::from(session) + 1)
    }
}

/// What is known of an open call.
#[derive(Default)]
struct Pending {
    /// More packets of its request are to come.
    is_asking: bool,
    /// Its request is being kept, to be read once it is whole.
    is_gathering: bool,
    /// That, and then the end of its reply so far.
    kept: Vec<u8>,
    prepares: Option<Statement>,
    /// How far it had come when its client cancelled it.
    cancelled_at: Option<Stage>,
    /// A part of its reply was not in view.
    has_gap: bool,
}

#[derive(Default)]
pub(super) struct Tds {
    /// By tag.
    pending: FxHashMap<u64, Pending>,
    /// The tag of the call that ends with the passing packet.
    ending: Option<u64>,
    prepared: Prepared,
    /// From a PRELOGIN to the login, which leaves room for a handshake of TLS.
    is_opening: bool,
    encrypts_login_only: bool,
    /// Its version is below 7.2.
    is_old: bool,
    /// The client's next packet may be from the middle of a message, and so of a literal.
    may_be_midway: bool,
}

impl Tds {
    fn unit(&mut self, role: Role, head: &Head, calls: &mut Calls) -> Result<u64, Step> {
        if role == Role::Client && head.bytes[0] == TLS_DATA {
            return self.encrypted(head, calls);
        }
        let packet = Packet::read(role, head.bytes)?;
        let payload = &head.wait_for(packet.length)?[packet.offset..];
        let is_cut = ((packet.offset + payload.len()) as u64) < packet.length;
        match (role, packet.kind) {
            (_, 0) | (Role::Server, PRELOGIN) => {}
            (Role::Client, PRELOGIN) => {
                let is_first = !std::mem::replace(&mut self.is_opening, true);
                calls.opening = is_first.then_some(head.at);
            }
            (Role::Server, _) if self.is_opening => self.encrypts_login_only |= reply::encrypts_login_only(payload),
            (Role::Client, ATTENTION) => {
                let stage = calls.index_of(packet.tag()).map(|index| calls.open[index].stage);
                self.pending.get_mut(&packet.tag()).into_iter().for_each(|it| it.cancelled_at = stage);
            }
            (Role::Client, _) => self.request(&packet, payload, is_cut, head, calls),
            (Role::Server, _) => self.reply(&packet, payload, is_cut, calls),
        }
        Ok(packet.length)
    }

    fn encrypted(&mut self, head: &Head, calls: &mut Calls) -> Result<u64, Step> {
        if !self.encrypts_login_only {
            calls.handover = Some(Handover::Sniff);
            return Err(Step::Handover);
        }
        let length = record_bytes(head.wait_for(5)?).ok_or(Step::Invalid)? as u64;
        if std::mem::take(&mut self.is_opening) {
            self.begin(sql::LOGIN, 0, head, calls);
        }
        calls.add_bytes(Role::Client, length);
        Ok(length)
    }

    fn begin(&mut self, name: &'static str, tag: u64, head: &Head, calls: &mut Calls) {
        if self.pending.len() >= SESSIONS_MAX {
            calls.give_up_as_overfull();
        }
        calls.abandon_tagged(tag);
        calls.begin(name.into(), head.at).tag = tag;
        self.pending.insert(tag, Pending::default());
    }

    fn request(&mut self, packet: &Packet, payload: &[u8], is_cut: bool, head: &Head, calls: &mut Calls) {
        let (tag, has_headers) = (packet.tag(), headers_bytes(payload).is_ok());
        let has_statement = matches!(packet.kind, BATCH | RPC | TRANSACTION);
        let is_surely_first = has_headers || !(self.may_be_midway || packet.session.is_some());
        let is_open = calls.index_of(tag).is_some();
        let goes_on = is_open && self.pending.get(&tag).is_some_and(|it| it.is_asking);
        let begins = !goes_on || (self.may_be_midway && has_headers);
        if begins {
            let name = match packet.kind {
                _ if has_statement => sql::OTHER,
                BULK_LOAD => "INSERT",
                _ => sql::LOGIN,
            };
            self.begin(name, tag, head, calls);
            self.is_opening = false;
            self.is_old |= packet.kind == LOGIN && matches!(payload.get(7), Some(0x70 | 0x71));
            self.is_old = if has_statement && is_surely_first && !is_cut { !has_headers } else { self.is_old };
        }
        let (Some(pending), Some(index)) = (self.pending.get_mut(&tag), calls.index_of(tag)) else { return };
        calls.open[index].add_bytes(Role::Client, packet.length);
        pending.is_asking = !packet.is_last;
        pending.is_gathering |= begins && has_statement && is_surely_first;
        if !pending.is_gathering {
            return;
        }
        pending.kept.extend(payload);
        if packet.is_last || is_cut || pending.kept.len() >= REQUEST_BYTES_MAX {
            let (message, is_cut) = (std::mem::take(&mut pending.kept), is_cut || !packet.is_last);
            let request = Request::read(packet.kind, &message, is_cut, &mut self.prepared, calls.findings);
            (pending.is_gathering, pending.prepares) = (false, request.prepares);
            request.statement.name(&mut calls.open[index]);
            calls.search_in(index, Role::Client, |scanner| scanner.sql(&request.text));
        }
    }

    fn reply(&mut self, packet: &Packet, payload: &[u8], is_cut: bool, calls: &mut Calls) {
        let tag = packet.tag();
        self.may_be_midway &= packet.session.is_some();
        let (Some(pending), Some(index)) = (self.pending.get_mut(&tag), calls.index_of(tag)) else {
            // A cancellation is acknowledged even if its call has ended.
            let is_stray = packet.is_last && reply::final_status(payload, self.is_old) & reply::CANCELLED == 0;
            calls.findings.losses.stray_responses += u64::from(is_stray);
            return;
        };
        let call = &mut calls.open[index];
        if std::mem::replace(&mut call.stage, Stage::Answering) == Stage::Asked {
            pending.kept.clear();
            (pending.is_asking, pending.is_gathering) = (false, false);
        }
        call.add_bytes(Role::Server, packet.length);
        pending.kept.extend(payload);
        reply::judge(&pending.kept, call);
        pending.has_gap |= is_cut;
        pending.kept.drain(..pending.kept.len().saturating_sub(if is_cut { 0 } else { KEPT_BYTES }));
        if !packet.is_last {
            return;
        }
        let status = reply::final_status(&pending.kept, self.is_old);
        // A reply that is broken off may end as failed, with its acknowledgement in a message of its own.
        let is_broken_off = status & reply::FAILED != 0 && call.error.is_none();
        let is_cancelled = status & reply::CANCELLED != 0 || is_broken_off && pending.cancelled_at.is_some();
        match () {
            _ if is_cancelled && pending.cancelled_at == Some(Stage::Asked) => call.fail(0, Outcome::GaveUp),
            // Drivers also cancel the rows that their program has not asked for.
            _ if is_cancelled => {}
            _ if is_broken_off => call.fail(0, Outcome::Error),
            _ if pending.has_gap => {}
            _ => call.succeed(),
        }
        match (pending.prepares.clone(), reply::handle(&pending.kept, self.is_old)) {
            (Some(statement), Some(handle)) => self.prepared.insert(handle, statement),
            // It may have been given an earlier statement's handle.
            (Some(_), None) if call.error != Some(true) => self.prepared = Prepared::default(),
            _ => {}
        }
        self.pending.remove(&tag);
        self.ending = Some(tag);
    }
}

impl Recognise for Tds {
    const PROTOCOL: Protocol = Protocol::Tds;

    fn recognise(&Sample { bytes, .. }: &Sample) -> Match {
        let read = |packet: Packet| match packet.kind {
            // Its first option is the version, of six bytes.
            PRELOGIN => require(matches!(Cursor::new(&bytes[packet.offset..]).take(5)?, [0, 0, _, 0, 6])),
            // jTDS opens so. Its length, and then a version from 7.0 to 7.4 (MS-TDS, 2.2.6.4).
            LOGIN => {
                require(matches!(Cursor::new(&bytes[packet.offset..]).take(8)?, [_, _, 0, 0, _, _, _, 0x70..=0x74]))
            }
            BATCH | RPC | TRANSACTION => headers_bytes(&bytes[packet.offset..]).map(drop),
            _ => Err(Step::Invalid),
        };
        Packet::read(Role::Client, bytes).and_then(read).map_or_else(Match::from, |()| Match::CLIENT)
    }
}

impl Parser for Tds {
    /// A request is sent only once all earlier ones of its session are answered.
    fn pairs_by_id(&self) -> bool {
        true
    }

    fn resumes(&self, role: Role, bytes: &[u8], turned: bool) -> bool {
        let is_first = |packet: &Packet| turned || headers_bytes(&bytes[packet.offset..]).is_ok();
        Packet::read(role, bytes).is_ok_and(|packet| is_first(&packet) || packet.length == bytes.len() as u64)
    }

    fn head(&mut self, role: Role, head: &Head, calls: &mut Calls) -> Step {
        self.unit(role, head, calls).into()
    }

    fn tail(&mut self, role: Role, calls: &mut Calls) {
        calls.finish_tagged(self.ending.take_if(|_| role == Role::Server));
    }

    fn lose(&mut self, role: Role, _packet_seen: bool, calls: &mut Calls) {
        // What was lost may have prepared another statement under a known handle.
        self.prepared = Prepared::default();
        if role == Role::Client {
            self.may_be_midway = true;
            self.pending.values_mut().for_each(|pending| pending.is_gathering = false);
        } else {
            (self.pending, self.ending) = Default::default();
            calls.abandon_from(0);
        }
    }

    fn is_request_unfinished(&self) -> bool {
        self.pending.values().any(|pending| pending.is_asking)
    }

    fn heap_bytes(&self) -> usize {
        let kept: usize = self.pending.values().map(|pending| pending.kept.capacity()).sum();
        self.prepared.heap_bytes() + self.pending.capacity() * size_of::<(u64, Pending)>() + kept
    }
}
