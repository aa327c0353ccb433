//! What held a span's process or connection back.

use crate::flags::{Flag, Flags};
use crate::vocabulary::vocabulary;

vocabulary! {
    /// Each can cause those after it, so the first that a span has says most.
    Strain {
        /// A process of its instance was killed for lack of memory, in the 30 s before its batch.
        KilledForMemory = 1 "killed_for_memory",
        /// Its control group used up its CPU quota.
        Throttled = 2 "throttled",
        MemoryPressure = 3 "memory_pressure",
        IoPressure = 4 "io_pressure",
        /// Its threads waited for a processor.
        CpuWait = 5 "cpu_wait",
        /// A packet on its connection was sent again after a time-out, while it was open.
        Retransmitted = 6 "retransmitted",
    }
}

pub type Strains = Flags<Strain>;

impl Flag for Strain {
    fn code(self) -> u8 {
        self as u8
    }
}
