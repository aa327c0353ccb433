//! The kernel's helpers and maps, by their numbers in linux/bpf.h.

use core::marker::PhantomData;
use core::mem::MaybeUninit;
use core::ptr::read_volatile;

use crate::abi::{FIELDS, Field, Settings};

#[unsafe(no_mangle)]
#[unsafe(link_section = ".rodata")]
pub static SETTINGS: Settings =
    Settings { pid_namespace: 0, sole_user: 0, thread_pointer: 0, finds_transfers: 0, offsets: [0; FIELDS.len()] };

macro_rules! helpers {
    ($($number:literal: $name:ident($($argument:ident),*);)*) => {$(
        #[inline(always)]
        pub unsafe fn $name($($argument: u64),*) -> u64 {
            core::mem::transmute::<usize, extern "C" fn($($argument: u64),*) -> u64>($number)($($argument),*)
        }
    )*};
}

helpers! {
    1: map_lookup_elem(map, key);
    2: map_update_elem(map, key, value, flags);
    3: map_delete_elem(map, key);
    14: get_current_pid_tgid();
    112: probe_read_user(to, bytes, from);
    113: probe_read_kernel(to, bytes, from);
    114: probe_read_user_str(to, bytes, from);
    125: ktime_get_boot_ns();
    130: ringbuf_output(map, data, bytes, flags);
    131: ringbuf_reserve(map, bytes, flags);
    132: ringbuf_submit(data, flags);
    133: ringbuf_discard(data, flags);
    134: ringbuf_query(map, what);
    137: skc_to_tcp_sock(sock);
    158: get_current_task_btf();
    174: get_attach_cookie(context);
    175: task_pt_regs(task);
}

#[inline(always)]
pub unsafe fn offset(field: Field) -> u64 {
    read_volatile(&SETTINGS.offsets[field as usize])
}

/// Through a pointer whose type the verifier knows, which needs no helper.
#[inline(always)]
pub unsafe fn load<T>(base: u64, field: Field) -> T {
    read_volatile((base + offset(field)) as *const T)
}

/// A tracepoint's own argument is typed. A pointer from a map, or from a table of descriptors, is not.
#[inline(always)]
pub unsafe fn get<const IS_TYPED: bool, T>(base: u64, field: Field) -> T {
    if IS_TYPED { load(base, field) } else { read(base, field) }
}

pub const TYPED: bool = true;
pub const UNTYPED: bool = false;

/// Zero if the memory cannot be read, like the next two.
#[inline(always)]
pub unsafe fn read<T>(base: u64, field: Field) -> T {
    read_at(base + offset(field))
}

#[inline(always)]
pub unsafe fn read_at<T>(address: u64) -> T {
    let mut value = MaybeUninit::<T>::uninit();
    probe_read_kernel(value.as_mut_ptr() as u64, size_of::<T>() as u64, address);
    value.assume_init()
}

#[inline(always)]
pub unsafe fn read_user<T>(address: u64) -> T {
    let mut value = MaybeUninit::<T>::uninit();
    probe_read_user(value.as_mut_ptr() as u64, size_of::<T>() as u64, address);
    value.assume_init()
}

/// Bounds a length where the verifier can see it. The compiler would drop a mask that it knows to be needless.
#[inline(always)]
pub unsafe fn masked(value: u64, mask: u64) -> u64 {
    read_volatile(&value) & mask
}

/// The lesser of two numbers below 2^63, with no branch: a verifier holds at most 8,192 on one path through a loop.
#[inline(always)]
pub unsafe fn least(one: u64, other: u64) -> u64 {
    let excess = one.wrapping_sub(other);
    // The compiler would make a branch of a mask that it can see through.
    other.wrapping_add(excess & read_volatile(&((excess as i64 >> 63) as u64)))
}

/// An odd factor that spreads a number's bits.
pub const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;

pub const HASH: u32 = 1;
pub const ARRAY: u32 = 2;
pub const PER_CPU_ARRAY: u32 = 6;
pub const LRU_HASH: u32 = 9;
pub const RING: u32 = 27;

/// A `struct bpf_map_def`, which needs no BTF.
#[repr(C)]
pub struct Map<Key, Value>([u32; 7], PhantomData<fn(Key, Value)>);

impl<Key: Copy, Value> Map<Key, Value> {
    pub const fn new(kind: u32, entries: u32) -> Self {
        Map([kind, size_of::<Key>() as u32, size_of::<Value>() as u32, entries, 0, 0, 0], PhantomData)
    }

    #[inline(always)]
    pub fn address(&self) -> u64 {
        self as *const Self as u64
    }

    #[inline(always)]
    pub unsafe fn get(&self, key: Key) -> Option<&'static mut Value> {
        (map_lookup_elem(self.address(), &raw const key as u64) as *mut Value).as_mut()
    }

    #[inline(always)]
    pub unsafe fn insert(&self, key: Key, value: Value) {
        map_update_elem(self.address(), &raw const key as u64, &raw const value as u64, 0);
    }

    #[inline(always)]
    pub unsafe fn remove(&self, key: Key) {
        map_delete_elem(self.address(), &raw const key as u64);
    }

    /// An entry that another core has just made stays.
    #[inline(always)]
    pub unsafe fn get_or_insert(&self, key: Key, value: Value) -> Option<&'static mut Value> {
        const IF_ABSENT: u64 = 1;
        if let Some(known) = self.get(key) {
            return Some(known);
        }
        map_update_elem(self.address(), &raw const key as u64, &raw const value as u64, IF_ABSENT);
        self.get(key)
    }
}

#[macro_export]
macro_rules! map {
    ($(#[$doc:meta])* $name:ident: $kind:ident<$key:ty, $value:ty>, $entries:expr) => {
        $(#[$doc])*
        #[unsafe(no_mangle)]
        #[unsafe(link_section = "maps")]
        static $name: $crate::kernel::Map<$key, $value> = $crate::kernel::Map::new($crate::kernel::$kind, $entries);
    };
}

/// Defines a program. Its body runs only in a watched task, and may leave early with `?`.
#[macro_export]
macro_rules! program {
    ($(#[$doc:meta])* $section:literal fn $name:ident($task:ident, $context:pat) $body:block) => {
        $(#[$doc])*
        #[unsafe(no_mangle)]
        #[unsafe(link_section = $section)]
        unsafe extern "C" fn $name(context: u64) -> u64 {
            #[inline(always)]
            unsafe fn body($task: $crate::watch::Task, $context: $crate::kernel::Context) -> Option<()> $body
            if let Some(task) = $crate::watch::Task::if_watched() {
                body(task, $crate::kernel::Context(context));
            }
            0
        }
    };
}

/// A tracepoint's arguments, or a thread's registers.
#[derive(Clone, Copy)]
pub struct Context(pub u64);

impl Context {
    #[inline(always)]
    pub unsafe fn argument(self, index: u64) -> u64 {
        self.register(8 * index)
    }

    #[inline(always)]
    pub unsafe fn register<T>(self, offset: u64) -> T {
        read_volatile((self.0 + offset) as *const T)
    }
}
