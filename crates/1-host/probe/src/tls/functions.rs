//! Where a function lies and where it returns, from the table for unwinding the stack. Stripped files keep that.

use std::collections::BTreeSet;
use std::ops::Range;

use gimli::{AArch64, BaseAddresses, CfaRule, EhFrame, EhFrameHdr, LittleEndian, UnwindContext, UnwindSection, X86_64};
use object::{Object, ObjectSection, ObjectSymbol, SymbolKind};

use super::code::{Departure, departures};
use crate::runtimes::image::Elf;

/// A function, its cold part, and those to which it leaves the rest of its work.
const PARTS_MAX: usize = 16;
/// A function has nothing of its own on the stack.
const BARE: CfaRule<usize> = match cfg!(target_arch = "x86_64") {
    true => CfaRule::RegisterAndOffset { register: X86_64::RSP, offset: 8 },
    false => CfaRule::RegisterAndOffset { register: AArch64::SP, offset: 0 },
};

/// The stretch of code around an address, and whether the stack may be bare at that address.
fn part_around(elf: &Elf, address: u64) -> Option<(Range<u64>, bool)> {
    unwound_part(elf, address).or_else(|| {
        // Some builds have no table, such as the OpenSSL in psycopg's wheel.
        let functions =
            elf.dynamic_symbols().chain(elf.symbols()).filter(|it| it.kind() == SymbolKind::Text && it.is_definition());
        let mut extents = functions.map(|it| it.address()..it.address().saturating_add(it.size()));
        extents.find(|code| code.contains(&address)).map(|code| (code, true))
    })
}

fn unwound_part(elf: &Elf, address: u64) -> Option<(Range<u64>, bool)> {
    let section = elf.section_by_name(".eh_frame")?;
    let frames = EhFrame::new(section.data().ok()?, LittleEndian);
    let bases = BaseAddresses::default().set_eh_frame(section.address());
    let frame = match elf.section_by_name(".eh_frame_hdr") {
        Some(index) => {
            let bases = bases.clone().set_eh_frame_hdr(index.address());
            let index = EhFrameHdr::new(index.data().ok()?, LittleEndian).parse(&bases, 8).ok()?;
            index.table()?.fde_for_address(&frames, &bases, address, EhFrame::cie_from_offset).ok()?
        }
        // A static program has no index.
        None => frames.fde_for_address(&bases, address, EhFrame::cie_from_offset).ok()?,
    };
    let mut context = UnwindContext::new();
    let row = frame.unwind_info_for_address(&frames, &bases, &mut context, address).ok()?;
    Some((frame.initial_address()..frame.end_address(), *row.cfa() == BARE))
}

/// Not a part that the compiler has moved away, since no call begins there.
pub(crate) fn function_around(elf: &Elf, address: u64) -> Option<Range<u64>> {
    let (code, is_entry) = part_around(elf, part_around(elf, address)?.0.start)?;
    is_entry.then_some(code)
}

/// Every instruction by which a call of this function can return. `None` if there may be others.
pub(crate) fn returns(elf: &Elf, entry: u64) -> Option<BTreeSet<u64>> {
    let mut parts = vec![function_around(elf, entry).filter(|code| code.start == entry)?];
    let mut found = BTreeSet::new();
    for index in 0..=PARTS_MAX {
        let Some(part) = parts.get(index) else { return Some(found) };
        for (site, departure) in departures(elf, part)? {
            match departure {
                Departure::Return => _ = found.insert(site),
                Departure::Jump(target) if parts.iter().any(|part| part.contains(&target)) => {}
                Departure::Jump(target) => parts.push(part_around(elf, target)?.0),
                // With its frame in place it is a `switch`. Without, it may be a last call to anywhere.
                Departure::IndirectJump => (!part_around(elf, site)?.1).then_some(())?,
            }
        }
    }
    None
}
