//! A mapping of another's file. `cp` cuts a library short before it rewrites it, and a read of a lost page would end the agent.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::fs::File;
use std::marker::PhantomData;
use std::ops::Deref;
use std::sync::Once;

use memmap2::Mmap;

thread_local! {
    static MAPPINGS: Cell<usize> = const { Cell::new(0) };
}

/// Lost pages read as zeros. It stays in its thread.
pub(super) struct Mapping(Mmap, PhantomData<*const ()>);

impl Mapping {
    pub fn of(file: &File) -> Option<Self> {
        static HANDLER: Once = Once::new();
        // SAFETY: zeros are a valid action, and the handler has the form that its flag asks for.
        HANDLER.call_once(|| unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            (action.sa_sigaction, action.sa_flags) = (replace_page as *const () as usize, libc::SA_SIGINFO);
            libc::sigaction(libc::SIGBUS, &action, std::ptr::null_mut());
        });
        // SAFETY: its bytes are only parsed, with checked bounds, so a change gives no more than a wrong reading.
        let bytes = unsafe { Mmap::map(file) }.ok()?;
        MAPPINGS.set(MAPPINGS.get() + 1);
        Some(Mapping(bytes, PhantomData))
    }
}

extern "C" fn replace_page(signal: libc::c_int, info: &libc::siginfo_t, _: *mut libc::c_void) {
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED;
    // SAFETY: none of these calls takes a lock, and the page has no contents left.
    unsafe {
        let page = info.si_addr().map_addr(|address| address & !(libc::sysconf(libc::_SC_PAGESIZE) as usize - 1));
        let is_lost = MAPPINGS.get() > 0 && info.si_code == libc::BUS_ADRERR;
        if !is_lost || libc::mmap(page, 1, libc::PROT_READ, flags, -1, 0) == libc::MAP_FAILED {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
}

impl Deref for Mapping {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        MAPPINGS.set(MAPPINGS.get() - 1);
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_library_that_is_cut_short_while_it_is_read_does_not_end_the_agent() {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&[1; 200_000]).unwrap();
        let bytes = Mapping::of(&file).unwrap();
        file.set_len(10).unwrap();
        assert_eq!(bytes.iter().filter(|byte| **byte == 1).count(), 10);
    }
}
