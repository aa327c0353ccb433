//! HotSpot's tables of its own structures (`vmStructs.cpp`), and its flags.

use std::collections::HashMap;

use crate::runtimes::memory::Memory;

/// Several times what any table has.
const ROWS_MAX: u64 = 8192;

pub(super) struct Vm {
    pub memory: Memory,
    /// By `Type::field`, its offset or, if it is static, its address.
    places: HashMap<String, u64>,
    sizes: HashMap<String, u64>,
    /// By name, the address of its value.
    flags: HashMap<String, u64>,
}

impl Vm {
    /// `exported` gives the address of a symbol.
    pub fn read(memory: Memory, exported: impl Fn(&str) -> Option<u64>) -> Option<Vm> {
        let (mut places, mut sizes) = (HashMap::new(), HashMap::new());
        let columns = ["TypeName", "FieldName", "IsStatic", "Offset", "Address"];
        for [owner, field, is_static, offset, address] in rows(&memory, &exported, "Struct", columns)? {
            let name = format!("{}::{}", memory.text(owner, 0)?, memory.text(field, 0)?);
            places.insert(name, if is_static & 1 == 1 { address } else { offset });
        }
        for [name, size] in rows(&memory, &exported, "Type", ["TypeName", "Size"])? {
            sizes.insert(memory.text(name, 0)?, size);
        }
        let mut vm = Vm { memory, places, sizes, flags: HashMap::new() };
        let owner = ["JVMFlag", "Flag"].into_iter().find(|name| vm.size(name).is_some())?;
        let [first, count, name, value] = ["flags", "numFlags", "_name", "_addr"].map(|it| format!("{owner}::{it}"));
        let (first, size) = (vm.global(&first, 8)?, vm.size(owner)?);
        let flag = |index: u64| {
            let flag = first.checked_add(index.checked_mul(size)?)?;
            Some((vm.memory.text(vm.field(flag, &name, 8)?, 0)?, vm.field(flag, &value, 8)?))
        };
        vm.flags = (0..vm.global(&count, 8)?.min(ROWS_MAX)).filter_map(flag).collect();
        Some(vm)
    }

    pub fn offset(&self, field: &str) -> Option<u64> {
        self.places.get(field).copied()
    }

    pub fn size(&self, structure: &str) -> Option<u64> {
        self.sizes.get(structure).copied()
    }

    pub fn field(&self, structure: u64, field: &str, len: usize) -> Option<u64> {
        self.memory.number(structure, self.offset(field)?, len)
    }

    pub fn global(&self, name: &str, len: usize) -> Option<u64> {
        self.field(0, name, len)
    }

    /// Java's. Up to 8 HotSpot had numbers of its own, and another name for its flags.
    pub fn version(&self) -> Option<u64> {
        let major = self.global("Abstract_VM_Version::_vm_major_version", 4)?;
        if self.size("Flag").is_some() && major == 25 { Some(8) } else { self.size("JVMFlag").and(Some(major)) }
    }

    /// The address of a `JavaThread`. They were in a linked list before they were in an array.
    pub fn thread(&self, index: u64) -> Option<u64> {
        match self.global("ThreadsSMRSupport::_java_thread_list", 8) {
            Some(list) => self.memory.word(self.field(list, "ThreadsList::_threads", 8)?, 8 * index),
            None => (0..index)
                .try_fold(self.global("Threads::_thread_list", 8)?, |it, _| self.field(it, "JavaThread::_next", 8)),
        }
    }

    pub fn is_on(&self, flag: &str) -> bool {
        self.flags.get(flag).and_then(|value| self.memory.number(*value, 0, 1)) == Some(1)
    }

    /// The base and the shift of a kind of compressed pointer. Later versions have them outside their `holder`, and
    /// early ones have that in `Universe`.
    pub fn encoding(&self, owner: &str, holder: &str) -> Option<[u64; 2]> {
        let part = |name, len| {
            let direct = || self.global(&format!("{owner}::{name}"), len);
            let held = |owner| self.global(&format!("{owner}::{holder}.{name}"), len);
            held(owner).or_else(direct).or_else(|| held("Universe"))
        };
        Some([part("_base", 8)?, part("_shift", 4).filter(|shift| *shift < 32)?])
    }
}

/// A table ends at a row with no name.
fn rows<const N: usize>(
    memory: &Memory,
    exported: impl Fn(&str) -> Option<u64>,
    table: &str,
    columns: [&str; N],
) -> Option<Vec<[u64; N]>> {
    let value = |name: &str| memory.word(exported(&format!("gHotSpotVM{table}{name}"))?, 0);
    let (first, stride) = (value("s")?, value("EntryArrayStride")?);
    let offsets = columns.iter().map(|column| value(&format!("Entry{column}Offset"))).collect::<Option<Vec<_>>>()?;
    let row = |index: u64| {
        let row = first.checked_add(index.checked_mul(stride)?)?;
        let words = offsets.iter().map(|offset| memory.word(row, *offset)).collect::<Option<Vec<_>>>()?;
        <[u64; N]>::try_from(words).ok().filter(|words| words[0] != 0)
    };
    Some((0..ROWS_MAX).map_while(row).collect())
}
