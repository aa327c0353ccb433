//! Chooses places for uprobes in machine code. Each is the start of an instruction, found by decoding from an entry.
//!
//! On x86-64 the kernel emulates a push, a branch and a call, and steps through anything else at ten times the cost.

use std::collections::BTreeSet;
use std::ops::Range;

use object::{Object, ObjectSection};

use crate::runtimes::image::{Elf, bytes_at};

/// A function that only passes its work on has done so by then.
const WRAPPER_BYTES_MAX: usize = 64;

/// Which registers a uprobe reads, so that nothing may have changed them by its place.
#[derive(Clone, Copy)]
pub(crate) enum Needs {
    Arguments,
    /// Also those that a function preserves, by which its return is paired with its call.
    Entry,
    GoResults,
}

pub(super) struct Call {
    pub site: u64,
    pub next: u64,
    pub target: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Departure {
    Return,
    Jump(u64),
    IndirectJump,
}

/// The first such instruction on the straight way from this address.
pub(crate) fn cheap_place(elf: &Elf, address: u64, needs: Needs) -> Option<u64> {
    of_target::cheap_place(bytes_at(elf, address)?, address, needs)
}

/// The direct calls within so many bytes of an entry.
pub(super) fn calls(elf: &Elf, entry: u64, bytes: u64) -> Vec<Call> {
    let code = bytes_at(elf, entry).unwrap_or_default();
    of_target::calls(&code[..code.len().min(bytes as usize)], entry)
}

/// Each instruction of this code that does not lead to the next one. `None` unless all of it is instructions.
pub(super) fn departures(elf: &Elf, code: &Range<u64>) -> Option<Vec<(u64, Departure)>> {
    of_target::departures(bytes_at(elf, code.start)?.get(..code.end.checked_sub(code.start)? as usize)?, code.start)
}

/// The constants that this code puts where a call has its third argument.
pub(super) fn third_arguments(elf: &Elf, code: &Range<u64>) -> BTreeSet<u32> {
    let bytes = bytes_at(elf, code.start).and_then(|bytes| bytes.get(..code.end.wrapping_sub(code.start) as usize));
    of_target::third_arguments(bytes.unwrap_or_default())
}

/// The places that seem to put an address where a call has its fourth argument, each with that address.
pub(super) fn fourth_arguments(elf: &Elf) -> Vec<(u64, u64)> {
    let Some(text) = elf.section_by_name(".text") else { return Vec::new() };
    of_target::fourth_arguments(text.data().unwrap_or_default(), text.address())
}

/// The function to which this one passes its three arguments, with the address of a local as the fourth (0) or fifth (1).
pub(super) fn wrapped(elf: &Elf, entry: u64) -> Option<(u64, usize)> {
    of_target::wrapped(bytes_at(elf, entry)?.get(..WRAPPER_BYTES_MAX)?, entry)
}

/// Whether the first thing that this function calls is that one, at once or after a jump.
pub(super) fn leads_to(elf: &Elf, entry: u64, target: u64) -> bool {
    let next = |entry| of_target::onward(bytes_at(elf, entry)?.get(..WRAPPER_BYTES_MAX)?, entry);
    std::iter::successors(next(entry), |entry| next(*entry)).take(2).any(|entry| entry == target)
}

#[cfg(target_arch = "x86_64")]
mod of_target {
    use iced_x86::Register::*;
    use iced_x86::{Code, Decoder, FlowControl, Instruction, InstructionInfoFactory, Mnemonic, OpAccess, Register};

    use super::{BTreeSet, Call, Departure, Needs};

    const LOOKS_MAX: usize = 32;

    fn decode(code: &[u8], address: u64) -> impl Iterator<Item = Instruction> {
        Decoder::with_ip(64, code, address, 0).into_iter().take_while(|instruction| !instruction.is_invalid())
    }

    pub fn cheap_place(code: &[u8], address: u64, needs: Needs) -> Option<u64> {
        let kept: &[_] = match needs {
            Needs::Arguments => &[RSI, RDX],
            Needs::Entry => &[RDI, RSI, RDX, RCX, R8, RSP, RBX, RBP, R12, R13, R14, R15],
            Needs::GoResults => &[RAX, RBX, RDI],
        };
        let mut effects = InstructionInfoFactory::new();
        for instruction in decode(code, address).take(LOOKS_MAX) {
            let is_branch = instruction.is_jcc_short_or_near() || instruction.is_jmp_short_or_near();
            if is_branch || instruction.is_call_near() || instruction.code() == Code::Push_r64 {
                return Some(instruction.ip());
            }
            if instruction.flow_control() != FlowControl::Next || changes(&mut effects, &instruction, kept) {
                break;
            }
        }
        Option::None
    }

    pub fn calls(code: &[u8], entry: u64) -> Vec<Call> {
        let calls = decode(code, entry).filter(Instruction::is_call_near);
        calls.map(|call| Call { site: call.ip(), next: call.next_ip(), target: call.near_branch_target() }).collect()
    }

    pub fn departures(code: &[u8], start: u64) -> Option<Vec<(u64, Departure)>> {
        (decode(code, start).map(|it| it.len()).sum::<usize>() == code.len()).then_some(())?;
        let departure = |it: &Instruction| match it.flow_control() {
            FlowControl::Return => Some(Departure::Return),
            FlowControl::IndirectBranch => Some(Departure::IndirectJump),
            FlowControl::ConditionalBranch | FlowControl::UnconditionalBranch => {
                Some(Departure::Jump(it.near_branch_target()))
            }
            _ => Option::None,
        };
        Some(decode(code, start).filter_map(|it| Some((it.ip(), departure(&it)?))).collect())
    }

    pub fn third_arguments(code: &[u8]) -> BTreeSet<u32> {
        let moves = decode(code, 0).filter(|it| it.code() == Code::Mov_r32_imm32 && it.op0_register() == EDX);
        moves.map(|it| it.immediate32()).collect()
    }

    pub fn fourth_arguments(code: &[u8], start: u64) -> Vec<(u64, u64)> {
        // lea rcx, [rip + offset]
        let sites = memchr::memmem::find_iter(code, &[0x48, 0x8d, 0x0d]);
        let loads = sites.filter_map(|at| decode(&code[at..], start.wrapping_add(at as u64)).next());
        loads.map(|load| (load.ip(), load.ip_rel_memory_address())).collect()
    }

    pub fn onward(code: &[u8], entry: u64) -> Option<u64> {
        let mut instructions = decode(code, entry).take_while(|it| it.flow_control() != FlowControl::Return);
        instructions.find(|it| it.is_call_near() || it.is_jmp_short_or_near()).map(|it| it.near_branch_target())
    }

    pub fn wrapped(code: &[u8], entry: u64) -> Option<(u64, usize)> {
        let (mut effects, mut local) = (InstructionInfoFactory::new(), Option::None);
        for instruction in decode(code, entry) {
            let (to, from) = (instruction.op0_register(), [instruction.op1_register(), instruction.memory_base()]);
            let index = [RCX, R8].iter().position(|register| *register == to);
            match (instruction.flow_control(), instruction.mnemonic()) {
                _ if instruction.is_call_near() => return Some((instruction.near_branch_target(), local?)),
                (FlowControl::ConditionalBranch, _) => {}
                (_, Mnemonic::Mov) if index.is_some() && from[0] == RSP => local = index,
                (_, Mnemonic::Lea) if index.is_some() && matches!(from[1], RSP | RBP) => local = index,
                (_, Mnemonic::Movsxd | Mnemonic::Mov) if to.full_register() == RDX && from[0] == EDX => {}
                (FlowControl::Next, _) if !changes(&mut effects, &instruction, &[RDI, RSI, RDX]) => {}
                _ => break,
            }
        }
        Option::None
    }

    fn changes(effects: &mut InstructionInfoFactory, instruction: &Instruction, registers: &[Register]) -> bool {
        let is_read = |access| matches!(access, OpAccess::Read | OpAccess::CondRead);
        let mut used = effects.info(instruction).used_registers().iter();
        used.any(|used| registers.contains(&used.register().full_register()) && !is_read(used.access()))
    }

    #[cfg(test)]
    mod tests {
        use super::*;

        #[test]
        fn a_wrapper_says_which_argument_takes_the_count() {
            // test edx, edx; js; then these; movsxd rdx, edx; call
            let with = |middle: &[u8]| {
                let code = [&[0x85, 0xd2, 0x78, 0x2f], middle, &[0x48, 0x63, 0xd2, 0xe8, 0, 1, 0, 0]].concat();
                wrapped(&code, 0).map(|(target, count)| (target - code.len() as u64, count))
            };
            // mov rcx, rsp
            assert_eq!(with(&[0x48, 0x89, 0xe1]), Some((256, 0)));
            // xor ecx, ecx; mov r8, rsp
            assert_eq!(with(&[0x31, 0xc9, 0x49, 0x89, 0xe0]), Some((256, 1)));
            // mov rcx, rsp; xor esi, esi
            assert_eq!([with(&[0x48, 0x89, 0xe1, 0x31, 0xf6]), with(&[])], [Option::None; 2]);
        }

        #[test]
        fn a_place_is_cheap_and_comes_before_its_registers_change() {
            // endbr64; push rbp
            assert_eq!(cheap_place(&[0xf3, 0x0f, 0x1e, 0xfa, 0x55], 100, Needs::Entry), Some(104));
            // sub rsp, 24; test edx, edx; js
            let wrapper = [0x48, 0x83, 0xec, 0x18, 0x85, 0xd2, 0x78, 0x2f];
            assert_eq!(
                [Needs::Entry, Needs::Arguments].map(|it| cheap_place(&wrapper, 0, it)),
                [Option::None, Some(6)]
            );
            // xor edx, edx; push rbp
            assert_eq!(cheap_place(&[0x31, 0xd2, 0x55], 0, Needs::Arguments), Option::None);
            // ret; push rbp
            assert_eq!(cheap_place(&[0xc3, 0x55], 0, Needs::Entry), Option::None);
        }

        #[test]
        fn bytes_inside_an_instruction_are_no_call() {
            // mov eax, 0xe8; call
            let found = calls(&[0xb8, 0xe8, 0, 0, 0, 0xe8, 10, 0, 0, 0], 0);
            assert_eq!(Vec::from_iter(found.iter().map(|call| (call.site, call.next, call.target))), [(5, 10, 20)]);
        }
    }
}

#[cfg(not(target_arch = "x86_64"))]
mod of_target {
    use super::{BTreeSet, Call, Departure, Needs};

    pub fn cheap_place(_code: &[u8], address: u64, _needs: Needs) -> Option<u64> {
        Some(address)
    }

    /// Here no entry is costlier than another.
    pub fn wrapped(_code: &[u8], _entry: u64) -> Option<(u64, usize)> {
        None
    }

    pub fn third_arguments(_code: &[u8]) -> BTreeSet<u32> {
        BTreeSet::new()
    }

    pub fn fourth_arguments(_code: &[u8], _start: u64) -> Vec<(u64, u64)> {
        Vec::new()
    }

    pub fn onward(_code: &[u8], _entry: u64) -> Option<u64> {
        None
    }

    pub fn departures(code: &[u8], start: u64) -> Option<Vec<(u64, Departure)>> {
        let departure = |(site, word): (u64, i32)| {
            let jump = |instructions: i32| Departure::Jump(site.wrapping_add_signed(4 * i64::from(instructions)));
            let kind = match word as u32 {
                // `ret`, and `br`, also in the forms that authenticate their address.
                bits if bits & 0xffff_f000 == 0xd65f_0000 => Departure::Return,
                bits if bits & 0xfeff_f000 == 0xd61f_0000 => Departure::IndirectJump,
                // `b`; `b.cond` and `cbz`; `tbz`.
                bits if bits >> 26 == 0b101 => jump(word << 6 >> 6),
                bits if bits >> 24 == 0x54 || bits & 0x7e00_0000 == 0x3400_0000 => jump(word << 8 >> 13),
                bits if bits & 0x7e00_0000 == 0x3600_0000 => jump(word << 13 >> 18),
                _ => return None,
            };
            Some((site, kind))
        };
        Some(words(code, start).filter_map(departure).collect())
    }

    fn words(code: &[u8], start: u64) -> impl Iterator<Item = (u64, i32)> {
        (start..).step_by(4).zip(code.as_chunks().0.iter().map(|word| i32::from_le_bytes(*word)))
    }

    /// `bl`, whose low 26 bits count instructions.
    pub fn calls(code: &[u8], entry: u64) -> Vec<Call> {
        let calls = words(code, entry).filter(|(_, word)| *word as u32 >> 26 == 0b10_0101);
        let call = |(site, word): (u64, i32)| Call {
            site,
            next: site + 4,
            target: site.wrapping_add_signed((word << 6 >> 4).into()),
        };
        calls.map(call).collect()
    }
}
