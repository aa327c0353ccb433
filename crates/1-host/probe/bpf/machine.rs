//! Offsets in `struct pt_regs`, and the numbers of system calls.

pub use of_target::*;

pub const EPOLL_PWAIT2: u32 = 441;

#[cfg(for_x86_64)]
mod of_target {
    pub const CALL_NUMBER: u64 = 120;
    pub const CALL_ARGUMENTS: [u64; 5] = [112, 104, 96, 56, 72];
    pub const RESULT: u64 = 80;
    pub const STACK_POINTER: u64 = 152;
    pub const ARGUMENTS: [u64; 5] = [112, 104, 96, 88, 72];
    pub const GO_ARGUMENTS: [u64; 6] = [80, 40, 88, 112, 104, 72];
    pub const GOROUTINE: u64 = 8;
    /// r12 to r15, rbp, rbx and rsp.
    pub const PRESERVED: [u64; 7] = [0, 8, 16, 24, 32, 40, 152];

    /// The code segment.
    pub const MODE: u64 = 136;

    #[inline(always)]
    pub fn is_64_bit(mode: u64) -> bool {
        mode as u16 != 0x23
    }

    pub const READ: u32 = 0;
    pub const WRITE: u32 = 1;
    pub const CLOSE: u32 = 3;
    pub const READV: u32 = 19;
    pub const WRITEV: u32 = 20;
    pub const CONNECT: u32 = 42;
    pub const ACCEPT: u32 = 43;
    pub const ACCEPT4: u32 = 288;
    pub const SENDTO: u32 = 44;
    pub const RECVFROM: u32 = 45;
    pub const SENDMSG: u32 = 46;
    pub const RECVMSG: u32 = 47;
    pub const SENDFILE: u32 = 40;
    pub const SENDMMSG: u32 = 307;
    pub const SPLICE: u32 = 275;
    pub const EPOLL_WAIT: u32 = 232;
    pub const EPOLL_PWAIT: u32 = 281;
    pub const SHUTDOWN: u32 = 48;
    pub const FUTEX: u32 = 202;
}

#[cfg(for_aarch64)]
mod of_target {
    pub const CALL_NUMBER: u64 = 280;
    pub const CALL_ARGUMENTS: [u64; 5] = [272, 8, 16, 24, 32];
    pub const RESULT: u64 = 0;
    pub const STACK_POINTER: u64 = 248;
    pub const ARGUMENTS: [u64; 5] = [0, 8, 16, 24, 32];
    pub const GO_ARGUMENTS: [u64; 6] = [0, 8, 16, 24, 32, 40];
    pub const GOROUTINE: u64 = 224;
    /// x19 to x29, and sp.
    pub const PRESERVED: [u64; 12] = [152, 160, 168, 176, 184, 192, 200, 208, 216, 224, 232, 248];

    /// `pstate`.
    pub const MODE: u64 = 264;

    #[inline(always)]
    pub fn is_64_bit(mode: u64) -> bool {
        mode & 0x10 == 0
    }

    pub const READ: u32 = 63;
    pub const WRITE: u32 = 64;
    pub const CLOSE: u32 = 57;
    pub const READV: u32 = 65;
    pub const WRITEV: u32 = 66;
    pub const SENDFILE: u32 = 71;
    pub const SENDMMSG: u32 = 269;
    pub const SPLICE: u32 = 76;
    pub const CONNECT: u32 = 203;
    pub const ACCEPT: u32 = 202;
    pub const ACCEPT4: u32 = 242;
    pub const SENDTO: u32 = 206;
    pub const RECVFROM: u32 = 207;
    pub const SENDMSG: u32 = 211;
    pub const RECVMSG: u32 = 212;
    pub const EPOLL_WAIT: u32 = EPOLL_PWAIT;
    pub const EPOLL_PWAIT: u32 = 22;
    pub const SHUTDOWN: u32 = 210;
    pub const FUTEX: u32 = 98;
}
