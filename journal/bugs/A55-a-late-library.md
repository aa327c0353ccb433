# A55: the status called a process read, though a library that it loaded later was not

**Found by** the model that wrote the reading of TLS.

**Cause.** A process's libraries were looked for once.

**Fix.** Each second the size of its libraries' code is compared, and if that has changed, their names. A new one gets
its uprobes, and those in place stay. Removing and placing them all would lose bytes in between.

**Test.** "a late library" in `checks/tls/unharmed.py`.

**Left.** A compiler that ordered rustls's `OutboundPlainMessage` otherwise would leave its writes unread, with the same status. None is known to.
