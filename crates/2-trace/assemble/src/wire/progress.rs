//! Hosts' progress, as changes since the last in the same view. Every seat hears of every host several times a second,
//! so the usual entry is only a number for the host and a step in time, about four bytes.

use reqpath_records::wire::{Reader, Writer};
use reqpath_records::{ClockAnchor, DecodeError, Name};
use rustc_hash::FxHashMap;

use super::{Result, read_change, read_rare, write_change, write_rare};
use crate::progress::{Progress, REPORTED_SHIFT};

const HAS_ANCHOR: u64 = 1;
const HAS_NOTES: u64 = 2;
const IS_DECLARED: u64 = 4;
const FLAG_BITS: u32 = 3;
/// A smaller change of an anchor is not told, and nor is one within a quarter of its uncertainty.
const ANCHOR_CHANGE_NS_MIN: i64 = 200_000;

/// What one seat has told all the others, as either end keeps it.
#[derive(Default)]
pub(crate) struct Told {
    hosts: Vec<Host>,
    /// Only the teller needs these.
    numbers: FxHashMap<Name, usize>,
}

struct Host {
    name: Name,
    reported: i64,
    anchor: Option<ClockAnchor>,
}

fn is_news(told: Option<ClockAnchor>, anchor: Option<ClockAnchor>) -> bool {
    let (Some(old), Some(new)) = (told, anchor) else { return told != anchor };
    let change_ns = old.offset_ns.abs_diff(new.offset_ns).max(old.uncertainty_ns.abs_diff(new.uncertainty_ns) / 2);
    change_ns > (new.uncertainty_ns / 4).max(ANCHOR_CHANGE_NS_MIN) as u64
}

impl Told {
    pub fn write(&mut self, progress: &Progress, out: &mut Writer) {
        let &Progress { host: name, reported_ns, unlinked_s, anchor, last, is_declared, ref uncovered } = progress;
        let number = *self.numbers.entry(name).or_insert(self.hosts.len());
        let is_new = number == self.hosts.len();
        self.hosts.extend(is_new.then_some(Host { name, reported: 0, anchor: None }));
        let host = &mut self.hosts[number];
        let (has_anchor, has_notes) = (is_news(host.anchor, anchor), last || unlinked_s > 0 || !uncovered.is_empty());
        let flags = u64::from(has_anchor) * HAS_ANCHOR
            + u64::from(has_notes) * HAS_NOTES
            + u64::from(is_declared) * IS_DECLARED;
        out.number((number as u64) << FLAG_BITS | flags);
        if is_new {
            write_rare(&name, out);
        }
        write_change(reported_ns >> REPORTED_SHIFT, &mut host.reported, out);
        if has_anchor {
            host.anchor = anchor;
            write_rare(&anchor, out);
        }
        if has_notes {
            write_rare(&(last, unlinked_s, uncovered), out);
        }
    }

    pub fn read(&mut self, bytes: &[u8], into: &mut Vec<Progress>) -> Result<()> {
        let input = &mut Reader(bytes);
        while !input.0.is_empty() {
            let opening = input.number()?;
            let number = (opening >> FLAG_BITS) as usize;
            if number == self.hosts.len() {
                self.hosts.push(Host { name: read_rare(input)?, reported: 0, anchor: None });
            }
            let host = self.hosts.get_mut(number).ok_or(DecodeError::Malformed("a host was not named"))?;
            let reported_ns = read_change(&mut host.reported, input)? << REPORTED_SHIFT;
            if opening & HAS_ANCHOR != 0 {
                host.anchor = read_rare(input)?;
            }
            let (last, unlinked_s, uncovered) =
                if opening & HAS_NOTES != 0 { read_rare(input)? } else { Default::default() };
            let (host, anchor, is_declared) = (host.name, host.anchor, opening & IS_DECLARED != 0);
            into.push(Progress { host, reported_ns, unlinked_s, anchor, last, is_declared, uncovered });
        }
        Ok(())
    }
}
