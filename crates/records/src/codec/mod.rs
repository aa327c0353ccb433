//! The binary forms of what agents send. Any bytes decode to a value or an error, within bounded memory.

mod allowance;
mod batch;
mod changes;
mod sections;
mod shipment;
pub mod wire;

pub use allowance::{NAME_TABLE_BYTES_MAX, renew_name_shares};
pub use batch::{BATCH_ADDRESSES_MAX, BATCH_BYTES_MAX, BATCH_SPANS_MAX, TIME_NS_MAX};
pub use changes::{apply_changes, write_changes};
pub use sections::{BATCH_LOSSES_MAX, BATCH_PROCESSES_MAX, PROCESS_LABELS_MAX};
pub use shipment::{REPORT_ITEMS_MAX, SHIPMENT_BATCHES_MAX};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("format version {0} is not known to this release")]
    UnknownVersion(u8),
    #[error("the checksum does not match")]
    Checksum,
    #[error("the data ends too soon")]
    Truncated,
    #[error("malformed: {0}")]
    Malformed(&'static str),
    #[error("more than {limit} {what}")]
    OverLimit { what: &'static str, limit: u64 },
    #[error("it brings a new name, and its host has used up its share of the table of names")]
    NameTableFull,
}

impl DecodeError {
    /// What the ledger counts the refused spans under.
    pub fn reason(self) -> &'static str {
        match self {
            DecodeError::UnknownVersion(_) => "unknown_version",
            DecodeError::Checksum | DecodeError::Truncated | DecodeError::Malformed(_) => "malformed",
            DecodeError::OverLimit { .. } => "over_limit",
            DecodeError::NameTableFull => "name_table_full",
        }
    }
}

fn check_limit(count: u64, limit: usize, what: &'static str) -> Result<usize, DecodeError> {
    let limit = limit as u64;
    if count <= limit { Ok(count as usize) } else { Err(DecodeError::OverLimit { what, limit }) }
}
