//! The outcome of a GraphQL response whose status is 200. It is a success only once all of its JSON has been read.

use std::io::Write;

use flate2::write::GzDecoder;
use reqpath_records::Outcome;

use super::members::Members;
use crate::Call;

/// No text begins with it.
const GZIP_FIRST_BYTE: u8 = 0x1f;
const UNPACKED_BYTES_MAX: usize = 16 << 20;
/// A decoder's window, tables and buffers, roughly.
const DECODER_BYTES: usize = 112 << 10;

#[derive(Default)]
enum Coding {
    #[default]
    Unseen,
    Plain,
    Gzip(Box<GzDecoder<Vec<u8>>>),
    Unreadable,
}

#[derive(Default)]
pub(super) struct Response {
    coding: Coding,
    unpacked_bytes: usize,
    members: Members,
    has_errors: bool,
    has_data: bool,
}

impl Response {
    pub fn read(&mut self, mut bytes: &[u8], call: &mut Call) {
        while let [first, ..] = *bytes {
            match &mut self.coding {
                Coding::Unseen if first == GZIP_FIRST_BYTE => {
                    self.coding = Coding::Gzip(Box::new(GzDecoder::new(Vec::new())));
                }
                Coding::Unseen => self.coding = Coding::Plain,
                Coding::Plain => self.read_plain(std::mem::take(&mut bytes)),
                Coding::Gzip(decoder) => match decoder.write(bytes).and_then(|taken| decoder.flush().map(|()| taken)) {
                    Ok(taken @ 1..) if self.unpacked_bytes < UNPACKED_BYTES_MAX => {
                        let plain = std::mem::take(decoder.get_mut());
                        (bytes, self.unpacked_bytes) = (&bytes[taken..], self.unpacked_bytes + plain.len());
                        self.read_plain(&plain);
                    }
                    _ => self.coding = Coding::Unreadable,
                },
                Coding::Unreadable => break,
            }
        }
        self.judge(call);
    }

    pub fn miss(&mut self, call: &mut Call) {
        self.coding = Coding::Unreadable;
        self.judge(call);
    }

    fn read_plain(&mut self, text: &[u8]) {
        // As in a body that is packed in another way.
        if text.iter().any(|byte| *byte < b' ' && !byte.is_ascii_whitespace()) {
            self.coding = Coding::Unreadable;
            return;
        }
        self.members.read(text, |_, key, value| {
            self.has_errors |= key == b"errors" && value.starts_with(b"[{");
            self.has_data |= key == b"data";
        });
    }

    fn judge(&self, call: &mut Call) {
        let is_whole = self.members.is_whole() && !matches!(self.coding, Coding::Unreadable);
        call.has_streamed = true;
        match (self.has_errors, self.has_data) {
            (true, true) => call.fail(call.status, Outcome::Error),
            // Without `data`, the request was found faulty before it ran (the specification, section 7.1).
            (has_errors, _) => {
                (call.error, call.outcome) = (is_whole.then_some(false), has_errors.then_some(Outcome::Rejected));
            }
        }
    }

    pub fn heap_bytes(&self) -> usize {
        if matches!(self.coding, Coding::Gzip(_)) { DECODER_BYTES } else { 0 }
    }
}
