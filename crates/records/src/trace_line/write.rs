//! Writes a trace's spans as serde would write its [`TraceLine`], several times as fast.

use std::net::IpAddr;

use super::TraceLine;
use crate::{Endpoint, Kind, Name, PlacedSpan, SpanId, Trace, json};

/// Confidences mostly have this many decimal parts at most.
const CONFIDENCE_PARTS: f32 = 10_000.0;
const EIGHT_DIGITS: u64 = 100_000_000;
const ZEROS: u64 = u64::from_le_bytes([b'0'; 8]);

impl Trace {
    /// Appends its line of a trace file.
    pub fn write_line(&self, text: &mut Vec<u8>) {
        json::append(&TraceLine::without_spans(self), text);
        text.truncate(text.len() - "]}".len());
        let mut out = Out(std::mem::take(text), (0, [0; 16], 0));
        for placed in &self.spans {
            out.span(placed, placed.parent.map(|parent| self.spans[parent as usize].span.id));
        }
        out.0.pop_if(|last| *last == b',');
        out.put("]}\n");
        *text = out.0;
    }
}

/// The text, and the last time's part above eight digits, with its digits and their count.
struct Out(Vec<u8>, (u64, [u8; 16], usize));

/// Each number's digits and a full stop, and their count.
const OCTETS: [([u8; 4], usize); 256] = {
    let (mut all, mut octet) = ([([0; 4], 0); 256], 0);
    while octet < all.len() {
        let digits = (eight_digits(octet as u64) >> 40) as u32;
        let zeros = (digits | 1 << 16).trailing_zeros() / 8;
        all[octet] = (((digits | u32::from_le_bytes(*b"000.")) >> (8 * zeros)).to_le_bytes(), 4 - zeros as usize);
        octet += 1;
    }
    all
};

/// With leading zeros, one in each byte, the first lowest. Halves are split side by side in one word.
#[inline(always)]
const fn eight_digits(number: u64) -> u64 {
    let fours = (number / 10_000) | ((number % 10_000) << 32);
    let high = ((fours * 10_486) >> 20) & 0x0000_007f_0000_007f;
    let twos = high | ((fours - 100 * high) << 16);
    let high = ((twos * 103) >> 10) & 0x000f_000f_000f_000f;
    high | ((twos - 10 * high) << 8)
}

impl Out {
    #[inline(always)]
    fn put(&mut self, text: &str) {
        self.0.extend_from_slice(text.as_bytes());
    }

    /// A copy of a fixed length needs no call.
    #[inline(always)]
    fn put_first<const BYTES: usize>(&mut self, bytes: [u8; BYTES], count: usize) {
        let end = self.0.len() + count;
        self.0.extend_from_slice(&bytes);
        self.0.truncate(end);
    }

    #[inline(always)]
    fn digits(&mut self, digits: u64, count: usize) {
        self.put_first((digits | ZEROS).to_le_bytes(), count);
    }

    #[inline(always)]
    fn short_number(&mut self, number: u64) {
        let digits = eight_digits(number);
        let zeros = (digits | 1 << 56).trailing_zeros() as usize / 8;
        self.digits(digits >> (8 * zeros), 8 - zeros);
    }

    #[inline(always)]
    fn number(&mut self, lead: &str, number: u64) {
        self.put(lead);
        if number < EIGHT_DIGITS { self.short_number(number) } else { self.long_number(number) }
    }

    fn long_number(&mut self, number: u64) {
        let high = number / EIGHT_DIGITS;
        if high < EIGHT_DIGITS {
            self.short_number(high);
        } else {
            self.short_number(high / EIGHT_DIGITS);
            self.digits(eight_digits(high % EIGHT_DIGITS), 8);
        }
        self.digits(eight_digits(number % EIGHT_DIGITS), 8);
    }

    fn remember(&mut self, high: u64) {
        let mut buffer = itoa::Buffer::new();
        let digits = buffer.format(high).as_bytes();
        self.1 = (high, [0; 16], digits.len());
        self.1.1[..digits.len()].copy_from_slice(digits);
    }

    #[inline(always)]
    fn unless_zero(&mut self, lead: &str, number: impl Into<u64>) {
        if let number @ 1.. = number.into() {
            self.number(lead, number);
        }
    }

    #[inline(always)]
    fn time(&mut self, lead: &str, time_ns: Option<i64>) {
        self.put(lead);
        match time_ns {
            Some(time_ns) if time_ns >= EIGHT_DIGITS as i64 => {
                let (high, low) = (time_ns as u64 / EIGHT_DIGITS, time_ns as u64 % EIGHT_DIGITS);
                if high != self.1.0 {
                    self.remember(high);
                }
                self.put_first(self.1.1, self.1.2);
                self.digits(eight_digits(low), 8);
            }
            _ => json::append(&time_ns, &mut self.0),
        }
    }

    #[inline(always)]
    fn id(&mut self, lead: &str, SpanId(id): SpanId) {
        self.put(lead);
        let mut text = [b'"'; 18];
        const_hex::encode_to_slice(id.to_be_bytes(), &mut text[1..17]).expect("it has room");
        self.0.extend_from_slice(&text);
    }

    #[inline(always)]
    fn name(&mut self, lead: &str, name: Name) {
        self.put(lead);
        self.0.extend_from_slice(name.as_json());
    }

    fn confidence(&mut self, confidence: f32) {
        self.put(r#","confidence":"#);
        let parts = (confidence * CONFIDENCE_PARTS + 0.5) as u16;
        if (f32::from(parts) / CONFIDENCE_PARTS).to_bits() != confidence.to_bits() {
            return json::append(&confidence, &mut self.0);
        }
        let digits = eight_digits(parts.into());
        self.digits(digits >> 24, 1);
        self.put(".");
        self.digits(digits >> 32, 8 - (digits >> 32 | 1).leading_zeros() as usize / 8);
    }

    fn endpoint(&mut self, at: Endpoint) {
        let IpAddr::V4(ip) = at.ip() else { return json::append(&at, &mut self.0) };
        self.put("\"");
        for octet in ip.octets() {
            let (text, count) = OCTETS[usize::from(octet)];
            self.put_first(text, count);
        }
        self.0.pop();
        self.number(":", at.port.into());
        self.put("\"");
    }

    /// It ends with a comma.
    fn span(&mut self, placed: &PlacedSpan, parent: Option<SpanId>) {
        let span = &placed.span;
        self.id(r#"{"id":"#, span.id);
        match parent {
            Some(parent) => self.id(r#","parent":"#, parent),
            None => self.put(r#","parent":null"#),
        }
        if let Some(link) = &placed.inference {
            self.confidence(link.confidence);
            for (index, other) in link.runners_up.iter().enumerate() {
                self.id(if index == 0 { r#","runners_up":[{"parent":"# } else { r#",{"parent":"# }, other.parent);
                self.confidence(other.confidence);
                self.put(if index + 1 == link.runners_up.len() { "}]" } else { "}" });
            }
        }
        self.name(r#","host":"#, span.instance.host());
        self.name(r#","service":"#, span.instance.service());
        self.name(r#","instance":"#, span.instance.name());
        self.put(if span.kind == Kind::Server { r#","kind":"server""# } else { r#","kind":"client""# });
        self.name(r#","method":"#, span.method);
        self.time(r#","start_ns":"#, Some(placed.start_ns));
        self.time(r#","end_ns":"#, placed.end_ns);
        self.time(r#","raw_start_ns":"#, Some(span.start_ns));
        self.time(r#","raw_end_ns":"#, span.end_ns);
        self.put(r#","local":"#);
        self.endpoint(span.local);
        self.put(r#","peer":"#);
        self.endpoint(span.peer);
        self.number(r#","seq":"#, span.seq.into());
        self.number(r#","status":"#, span.status.into());
        match span.error {
            Some(false) => self.put(r#","error":false"#),
            Some(true) => self.put(r#","error":true"#),
            None => self.put(r#","error":null"#),
        }
        if placed.unobserved_beyond {
            self.put(r#","unobserved_beyond":true"#);
        }
        if let Some(callee) = &placed.callee {
            self.put(r#","callee":"#);
            json::append(callee, &mut self.0);
        }
        if span.opaque {
            self.put(r#","opaque":true"#);
        }
        self.unless_zero(r#","req_bytes":"#, span.req_bytes);
        self.unless_zero(r#","resp_bytes":"#, span.resp_bytes);
        self.unless_zero(r#","thread":"#, span.thread);
        self.unless_zero(r#","end_thread":"#, span.end_thread);
        self.unless_zero(r#","ordinal":"#, span.ordinal);
        if !span.facts.is_empty() {
            // They are written as an object, whose fields join the span's.
            let brace = self.0.len();
            json::append(&span.facts, &mut self.0);
            self.0[brace] = b',';
            self.0.pop();
        }
        self.put("},");
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::super::tests::{LINE, read};
    use super::*;
    use crate::RunnerUp;

    proptest! {
        #![proptest_config(ProptestConfig { cases: 20_000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn a_line_is_what_serde_writes(
            (number, shift, octets, port) in (any::<u64>(), 0..64, any::<[u8; 4]>(), any::<u16>()),
            confidence in prop_oneof![0f32..1.0, (0..=10_000u16).prop_map(|parts| f32::from(parts) / 1e4)],
            (error, runners_up, method) in (any::<Option<bool>>(), 0..3usize, r#"[a-zé"\\\x00-\x20]{0,4}"#),
        ) {
            let (mut trace, mut text) = (read(LINE).unwrap(), b"before".to_vec());
            let PlacedSpan { span, start_ns, inference: Some(link), .. } = &mut trace.spans[1] else { unreachable!() };
            (span.id, span.ordinal, span.seq) = (SpanId(number), number >> shift, (number >> shift) as u32);
            (*start_ns, span.peer) = (number as i64 >> shift, Endpoint::new(octets.into(), port >> (shift % 16)));
            (span.error, span.method, link.confidence) = (error, Name::new(&method), confidence);
            link.runners_up = vec![RunnerUp { parent: SpanId(!number), confidence }; runners_up].into();
            trace.write_line(&mut text);
            prop_assert_eq!(String::from_utf8(text)?, format!("before{}\n", serde_json::to_string(&TraceLine::from(&trace))?));
        }
    }
}
