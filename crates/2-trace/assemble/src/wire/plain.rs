//! The usual stub, read only as far as the usual join needs. Most meet their other side in this form, and never cost a
//! look at their site or the room of a whole span.

use reqpath_records::wire::Reader;
use reqpath_records::{Name, SpanId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::span::{RawCore, begin_at};
use super::{Glossaries, Glossary, Result};
use crate::mail::{Spot, Stub};
use crate::warm::warm;

const WAS_CHECKED: &str = "its message's checksum was right";

/// Of a span in a fragment that has ended well, between its site's address and a near one, with no fact for its join.
#[derive(Clone, Copy)]
pub(crate) struct PlainStub {
    pub core: RawCore,
    pub method: Name,
    pub spot: Spot,
    pub fragment_end_ns: i64,
    pub(super) start_ns: i64,
    pub(super) id: SpanId,
}

/// The connection as one side saw it.
#[derive(Clone, Copy)]
pub(crate) struct Ends {
    pub peer: [u8; 16],
    /// Of the client's address and port, and of the server's.
    pub hashes: [u64; 2],
}

impl PlainStub {
    /// `None` if the core is not plain, and then nothing is taken from the input.
    #[inline(always)]
    pub(super) fn read_core(input: &mut Reader, glossary: &Glossary) -> Result<Option<(Name, RawCore)>> {
        let mut rest = Reader(input.0);
        let method = rest.number()?;
        let Some(core) = RawCore::read_plain(&mut rest)? else { return Ok(None) };
        input.0 = rest.0;
        warm(glossary.usual_end(core.site)?);
        Ok(Some((glossary.method(method)?, core)))
    }

    pub fn is_call(&self) -> bool {
        self.spot.span > 0
    }

    #[inline(always)]
    pub fn ends(&self, glossaries: &Glossaries) -> Ends {
        let usual = glossaries.at(self.spot.home.place).usual_end(self.core.site).expect(WAS_CHECKED);
        let (flips, local) = (self.core.peer_flips, usual.octets);
        let peer = (u128::from_be_bytes(local) ^ u128::from(flips)).to_be_bytes();
        let [client, server] = if self.is_call() { [local, peer] } else { [peer, local] };
        let hash = |address: [u8; 16], port: u16| xxh3_64_with_seed(&address, port.into());
        Ends { peer, hashes: [hash(client, self.core.client_port), hash(server, self.core.server_port(usual.port))] }
    }

    /// Among those of all seats.
    pub fn site_number(&self) -> u64 {
        u64::from(self.spot.home.place) << 32 | u64::from(self.core.site)
    }

    #[inline]
    pub fn warm_site(&self, glossaries: &Glossaries) {
        glossaries.at(self.spot.home.place).site(self.core.site.into()).into_iter().for_each(warm);
    }

    /// Its seat must still have its glossary.
    pub fn unpack(&self, glossaries: &Glossaries) -> Stub {
        let (_, site) = glossaries.at(self.spot.home.place).site(self.core.site.into()).expect(WAS_CHECKED);
        let mut span = self.core.span(self.method, site, [None; 2]);
        span.id = self.id;
        begin_at(&mut span, self.start_ns);
        Stub { span, spot: Some(self.spot), fragment_end_ns: self.fragment_end_ns }
    }
}
