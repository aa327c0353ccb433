//! A statement that opens a transaction, or closes one.

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bracket {
    Begin,
    End,
}

impl Bracket {
    pub fn of(method: reqpath_records::Name) -> Option<Self> {
        match method.as_str() {
            "BEGIN" | "START" | "MULTI" => Some(Bracket::Begin),
            "COMMIT" | "ROLLBACK" | "END" | "EXEC" | "DISCARD" => Some(Bracket::End),
            _ => None,
        }
    }
}
