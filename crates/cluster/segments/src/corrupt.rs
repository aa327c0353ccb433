//! The error of bytes that are no segment.

use std::borrow::Cow;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("unreadable segment: {0}")]
pub struct Corrupt(Cow<'static, str>);

impl Corrupt {
    pub const BAD_REFERENCE: Corrupt = Corrupt(Cow::Borrowed("a reference leads nowhere"));

    pub fn new(cause: impl ToString) -> Self {
        Corrupt(cause.to_string().into())
    }
}
