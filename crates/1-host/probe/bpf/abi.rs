//! What the probes and their loader share. Both compile this file.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(u8)]
pub enum Action {
    /// `len` bytes from `seq` on.
    #[default]
    Write,
    Read,
    /// `seq` is the SYN's number.
    Connect,
    /// The process has closed the socket, and `seq` is its FIN's number. `len` bytes were not yet acknowledged.
    /// Of a socket that `is_hidden`, it may have shut only the sending half. `parent` says which ends are [`gone`].
    Close,
    /// The process has left an attempt to connect that never succeeded.
    Abandon,
    /// A read found that the peer sends no more. Only for `is_hidden` sockets.
    End,
    /// A part of a write that no captured packet may show. Up to `len` bytes follow the event.
    Payload,
    /// In place of that, for bytes that were never in their writer's memory. Only for `is_hidden` sockets.
    Splice,
    /// A part of a read that may hold such bytes. Up to `len` follow the event.
    Received,
    /// `task` has given the socket's next message to another task to write, or that of the stream `seq`.
    HandOver,
    /// A datagram to the port of DNS.
    Ask,
    /// `parent` has made `task`.
    Spawn,
    /// An event loop turns to its timers, its deferred callbacks, or to what another thread has finished.
    Turn,
    /// `parent` has woken `task`.
    Wake,
    /// `len` bytes of plain text from `seq` on, of which some follow the event. Their records begin at `ack` or later.
    Encrypt,
    /// The same, from one record that ends at `ack` or earlier. `parent` is 1 if they are known to be its last.
    Decrypt,
    /// Like `Encrypt`, for a part of one record that the cipher `task` seals. `parent` is 1 for its last part. With no
    /// socket yet, `seq` counts that cipher's bytes.
    Seal,
    /// The socket sends what `task` has sealed from `parent` on, at `ack`. That cipher's first byte is at `seq`.
    Tie,
    /// It gives a record to a producer of Kafka's.
    Produce,
    /// It may be giving a callback to another thread's event loop. If so, it rouses that next.
    Schedule,
    /// It has written to the `socket` on which a loop waits for such callbacks.
    Rouse,
    /// The loop has read that.
    Roused,
    /// A write to the `socket` sent nothing, since its peer had gone.
    Fail,
    /// An event loop of Python's has accepted a connection. The event names no socket.
    Accept,
    /// What the heap says of the `socket`'s call, whose write or reply has just been reported. It has a [`Clue`], and
    /// `parent` is the served socket whose request waits for the call, if one does.
    Await,
    /// A stretch of the heap is its thread's. It has a [`Clue`].
    Allocate,
    /// A virtual thread has made another. It has a [`Clue`].
    Start,
}

/// It takes the place of an event's `addresses`. Zero is unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Clue {
    /// The address of the task that makes the call.
    pub object: u64,
    pub start: u64,
    pub bytes: u32,
    /// A virtual thread has filled its stretch within this time. Any other is about to.
    pub age_us: u32,
    /// Addresses hold only until the collector's next run.
    pub collections: u32,
    /// The thread that waits for the call or, with `Start`, the new one.
    pub thread: u32,
}

/// Marks a virtual thread's id where it stands among the kernel's, which are below 2^22.
pub const VIRTUAL: u32 = 1 << 31;

impl Event {
    #[inline(always)]
    #[allow(unsafe_code)]
    pub fn clue(&mut self) -> &mut Clue {
        const { assert!(size_of::<Clue>() == 32 && core::mem::offset_of!(Event, addresses) % 8 == 0) };
        // SAFETY: it fits and is aligned, and both are plain numbers with no padding.
        unsafe { &mut *(&raw mut self.addresses).cast() }
    }
}

/// Bits for the ends of a hidden socket that are known to hear no more, unlike one that has shut only its sending half.
pub mod gone {
    pub const OWN: u64 = 1;
    pub const PEER: u64 = 2;
    /// The opposite, for its own end.
    pub const ONLY_SHUT: u64 = 4;
}

/// Whose tasks an event names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(u8)]
pub enum Runtime {
    #[default]
    Unknown,
    Go,
    Python,
    /// Its events are not marked, since its rule is that of any event loop.
    Node,
    Tokio,
    /// An event's `task` is the id of the mounted virtual thread.
    Java,
    DotNet,
    Ruby,
    /// An event's `task` is the running process, and `parent` the one that spawned it.
    Erlang,
}

/// A thread of Tokio's reports a turn after so many polls, so that the agent knows what they cost.
pub const POLLS_PER_TURN: u32 = 1024;

/// Something that a watched thread did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Event {
    /// On `CLOCK_BOOTTIME`.
    pub time_ns: i64,
    /// The runtime's own unit of work, such as a goroutine. Zero if unknown.
    pub task: u64,
    pub parent: u64,
    /// Differs between processes that have had one id, and between the programs that a process has run.
    pub image: u64,
    /// How often the thread's event loop has read a counter, as it does when another thread wakes it.
    pub wakeups: u32,
    /// The last number that Node has given to a callback. `task` is then the running one, and `parent` its trigger.
    pub tasks_made: u32,
    /// The socket's own, then its peer's. IPv4 is in its IPv6-mapped form.
    pub addresses: [[u8; 16]; 2],
    pub ports: [u16; 2],
    /// Its inode.
    pub socket: u32,
    /// The inode of the thread's network namespace.
    pub network: u32,
    /// As the agent's own pid namespace has them.
    pub pid: u32,
    pub thread: u32,
    /// How often the thread has come back from `epoll_wait`.
    pub round: u32,
    pub seq: u32,
    pub len: u32,
    /// The next byte to be read or, for a read, written.
    pub ack: u32,
    pub action: Action,
    /// No packet of this socket is in view: it is a Unix socket, or on a container's loopback.
    pub is_hidden: bool,
    pub is_unix: bool,
    pub runtime: Runtime,
}

/// What found no room in the ring.
#[derive(Clone, Copy)]
pub enum Lost {
    Event,
    /// All that should have followed an event.
    Bytes,
}

/// A Unix socket is given addresses as if it were TCP on loopback. The server's is this one, with a port made from its
/// path and its client's container. The client's follows from its inode.
pub const UNIX_SERVER: [u8; 4] = [127, 255, 0, 1];
/// A client's address there begins so. Its other two bytes and its port are its inode.
pub const UNIX_CLIENTS: [u8; 2] = [127, 254];

/// A connection on a Unix socket. Its bytes are counted in the kernel, so that a lost event shows as a hole.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct UnixStream {
    /// The next byte that is written, and that is read, of what the client sends.
    pub requests: [u32; 2],
    pub responses: [u32; 2],
    pub port: u32,
}

/// What a process has been seen to have. Python gets only the uprobes that these call for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traits {
    /// In its first thread.
    pub has_event_loop: bool,
    /// Threads that call, and neither read nor answer a request.
    pub has_helpers: bool,
    /// An event loop that sends messages, in another thread than its first.
    pub has_sending_loop: bool,
    /// It sends records to Kafka.
    pub has_producer: bool,
}

/// What is watched in a network namespace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Network {
    /// No capture sees its loopback.
    pub hides_loopback: bool,
    pub with_unix_sockets: bool,
}

/// Every system call of the machine looks its namespace up, so the list is an array, which the kernel reads with no
/// call. A free place has the inode zero.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Bucket {
    pub inodes: [u32; 8],
    pub networks: [Network; 8],
}

impl Bucket {
    pub const COUNT: u32 = 1 << 12;

    #[inline(always)]
    pub fn index_of(inode: u32) -> u32 {
        inode.wrapping_mul(0x9e37_79b9) >> (32 - Bucket::COUNT.ilog2())
    }
}

/// Where a process keeps its running task. Zero is nowhere.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Layout {
    /// Offsets in Go's `runtime.g`, `runtime.m` and `http.persistConn`.
    pub goroutine_id: u64,
    pub goroutine_thread: u64,
    pub thread_goroutine: u64,
    pub http_connection: u64,
    /// In gRPC's transports, for a client and for a server, and in its streams.
    pub grpc_connections: [u64; 2],
    pub grpc_stream_id: u64,
    /// A stream begins with a pointer to the part that has the id.
    pub is_grpc_stream_indirect: u64,
    /// Where the Go program's file is mapped, from and to.
    pub image: [u64; 2],
    /// The main thread's `PyThreadState`, and the offsets of `context` and `native_thread_id` in one.
    pub python_state: u64,
    pub python_context: u64,
    pub python_thread_id: u64,
    pub is_tokio: u64,
    pub is_ruby: u64,
    pub erlang: Schedulers,
    /// It has a [`Heap`].
    pub has_heap: u64,
    pub reports_wakeups: u64,
    /// While its events bear this image, only its connecting and closing is reported.
    pub muted_image: u64,
}

/// Offsets in Erlang's structures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Schedulers {
    /// Of the pointer to a scheduler's data, from its thread pointer.
    pub scheduler: u64,
    /// Of the pointer to the running process, in that.
    pub process: u64,
    /// Of its parent's id, in a process. Its own comes first.
    pub parent: u64,
}

/// How to read the objects of a process, and where its threads keep them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Heap {
    /// Differs between all heaps that have been followed.
    pub serial: u64,
    pub start: u64,
    pub bytes: u64,
    /// A reference is `base + ((word & mask) << shift)`, and takes so many bytes.
    pub reference_base: u64,
    pub reference_mask: u64,
    pub reference_shift: u64,
    pub reference_bytes: u64,
    /// An object's class is known by `(word >> shift) & mask`, of the word at this offset.
    pub class_at: u64,
    pub class_shift: u64,
    pub class_mask: u64,
    /// In an array.
    pub length_at: u64,
    pub items_at: u64,
    /// All zero for another runtime.
    pub java: JavaThreads,
    /// Of a call's root, and of a second walk's. A thread that waits holds futures where one that calls has its task.
    pub places: [Places; 2],
}

/// Offsets in a `JavaThread`, unless they say otherwise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct JavaThreads {
    /// Of the pointer to it, in glibc's thread.
    pub own: u64,
    /// Of the handles to its `java.lang.Thread` and to the one that it runs. They are the same without virtual threads.
    pub carrier: u64,
    pub mounted: u64,
    /// Otherwise those point to the objects themselves, as up to Java 15.
    pub has_handles: u64,
    /// In a `java.lang.Thread`.
    pub id: u64,
    pub stack_pointer: u64,
    /// Of the pointer to its `OSThread`, and in that of the one to glibc's thread.
    pub native: [u64; 2],
    /// Of its allocation buffer's start, first free byte and end.
    pub buffer: [u64; 3],
    /// The address of the collector's count.
    pub collections: u64,
    /// The address of the next thread's id.
    pub next_id: u64,
    /// The uprobes that this needs are in place.
    pub follows_allocations: u64,
}

/// Where on a stack roots have been found. The probes keep it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Places {
    pub known: [u32; 16],
    /// How many there have been. The oldest gives way.
    pub next: u32,
    /// The scans that have found none since the last that did, counting those that were left out.
    pub misses: u32,
}

/// What an object is to a walk.
pub mod kind {
    pub const DEAD_END: u8 = 0;
    /// Its `fields` lead on.
    pub const STEP: u8 = 1;
    /// Its first items do.
    pub const ARRAY: u8 = 2;
    /// Its first field is a descriptor.
    pub const SOCKET: u8 = 3;
    /// Its first field is the id of a Java thread, and the second its `JavaThread`.
    pub const THREAD: u8 = 4;
    pub const VIRTUAL_THREAD: u8 = 5;
}

/// Objects at which a walk may begin.
pub mod root {
    /// If it owns the call's socket.
    pub const CHANNEL: u8 = 1;
    /// If its guards show that it is running.
    pub const TASK: u8 = 2;
    /// .NET's object for the thread. It leads to no waiter, only to the id of the connection that it works for.
    pub const THREAD: u8 = 3;
}

/// The four bytes at this offset must have `value` under `mask`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Guard {
    pub at: u32,
    pub mask: u32,
    pub value: u32,
}

/// What the loader has found out about a class. All zero is a dead end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Class {
    pub kind: u8,
    pub root: u8,
    /// The thread that wants a call makes such an object for it.
    pub is_made_for_call: u8,
    pub count: u8,
    /// The offset of the reference that leads from a channel towards its own socket.
    pub own: u32,
    /// A root's first field must not be null.
    pub needs_waiter: u32,
    /// The offset of the reference to the id of one of Kestrel's connections.
    pub connection: u32,
    pub asked_s: u32,
    pub guards: [Guard; 2],
    pub fields: [u32; 8],
}

impl Class {
    /// Of a heap's serial number and a class. One word is hashed faster than two.
    #[inline(always)]
    pub fn key([serial, class]: [u64; 2]) -> u64 {
        serial.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ class
    }
}

/// A walk has met this class, and the loader is to describe it.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Question {
    /// The heap's serial number, and the class.
    pub key: [u64; 2],
    pub asked_s: u64,
}

/// Where a uprobe on a TLS library is, as its cookie. One program serves many places, since each program's uprobes are
/// removed at once.
pub mod hook {
    pub const READ: u64 = 0;
    pub const WRITE: u64 = 1;
    /// With one of those: the number of bytes is left at the fourth argument, or at the fifth.
    pub const COUNTED: [u64; 2] = [8, 16];
    pub const HANDSHAKE: u64 = 2;
    pub const OUTPUT: u64 = 4;
    pub const ENCRYPT: u64 = 0;
    pub const DECRYPT: u64 = 1;
    pub const DECRYPTED: u64 = 2;
    /// With `ENCRYPT` or `DECRYPT`.
    pub const TLS_13: u64 = 8;
}

/// Of a process whose TLS is read. It is all zero but for Go.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct TlsLayout {
    /// The offsets of `in` and `out` in a `tls.Conn`.
    pub go_halves: [u64; 2],
    pub go_image: [u64; 2],
}

macro_rules! fields {
    ($($name:ident = $owner:ident . $member:ident,)*) => {
        /// A member of one of the kernel's structures.
        #[derive(Clone, Copy)]
        pub enum Field { $($name,)* }

        pub const FIELDS: &[(&str, &str)] = &[$((stringify!($owner), stringify!($member)),)*];
    };
}

fields! {
    Namespaces = task_struct.nsproxy,
    Started = task_struct.start_time,
    Execs = task_struct.self_exec_id,
    AddressSpace = task_struct.mm,
    StackStart = mm_struct.start_stack,
    Leader = task_struct.group_leader,
    Pid = task_struct.thread_pid,
    Files = task_struct.files,
    Net = nsproxy.net_ns,
    ChildrensPids = nsproxy.pid_ns_for_children,
    NetCommon = net.ns,
    PidCommon = pid_namespace.ns,
    NamespaceLevel = pid_namespace.level,
    NamespaceInode = ns_common.inum,
    PidLevel = pid.level,
    PidNumbers = pid.numbers,
    FileTable = files_struct.fdt,
    FileCount = fdtable.max_fds,
    FileArray = fdtable.fd,
    FileData = file.private_data,
    FileUsers = file.f_ref,
    FileInode = file.f_inode,
    SocketFile = socket.file,
    SocketSock = socket.sk,
    SocketInode = socket_alloc.vfs_inode,
    InodeNumber = inode.i_ino,
    Family = sock_common.skc_family,
    State = sock_common.skc_state,
    Flags = sock_common.skc_flags,
    PeerPort = sock_common.skc_dport,
    PeerV4 = sock_common.skc_daddr,
    LocalV4 = sock_common.skc_rcv_saddr,
    PeerV6 = sock_common.skc_v6_daddr,
    LocalV6 = sock_common.skc_v6_rcv_saddr,
    LocalPort = inet_sock.inet_sport,
    Socket = sock.sk_socket,
    Type = sock.sk_type,
    Protocol = sock.sk_protocol,
    Backlog = sock.sk_max_ack_backlog,
    Shutdown = sock.sk_shutdown,
    IncomingInterface = sock.sk_rx_dst_ifindex,
    Interface = net_device.ifindex,
    PacketDevice = sk_buff.dev,
    PacketSock = sk_buff.sk,
    PacketStart = sk_buff.head,
    TransportHeader = sk_buff.transport_header,
    Repeats = inet_connection_sock.icsk_retransmits,
    WriteSeq = tcp_sock.write_seq,
    ReadSeq = tcp_sock.copied_seq,
    ReceivedSeq = tcp_sock.rcv_nxt,
    Unacknowledged = tcp_sock.snd_una,
    AcknowledgedBytes = tcp_sock.bytes_acked,
    ReceivedBytes = tcp_sock.bytes_received,
    UnixPeer = unix_sock.peer,
    UnixAddress = unix_sock.addr,
    UnixNameUsers = unix_address.refcnt,
    UnixNameBytes = unix_address.len,
    UnixName = unix_address.name,
}

/// The loader sets these, and the verifier takes them for constants.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Settings {
    /// The inode of the agent's own.
    pub pid_namespace: u64,
    /// What `Field::FileUsers` is for a file with one descriptor.
    pub sole_user: u64,
    /// The offset of the `fs` register in a `task_struct`, on x86-64.
    pub thread_pointer: u64,
    /// Reads and writes are found among system calls.
    pub finds_transfers: u64,
    /// By [`Field`], from the running kernel's BTF.
    pub offsets: [u64; FIELDS.len()],
}
