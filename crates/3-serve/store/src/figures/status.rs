//! The classes of the codes with which HTTP and gRPC answer anything but a success.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StatusClass {
    Redirection,
    ClientError,
    ServerError,
    /// Any of gRPC's own codes but `OK`.
    Grpc,
}

impl StatusClass {
    /// `None` for a success, and for a number that is no code of either.
    #[inline]
    pub fn of(status: u16) -> Option<Self> {
        match status {
            1..=16 => Some(Self::Grpc),
            300..400 => Some(Self::Redirection),
            400..500 => Some(Self::ClientError),
            500..600 => Some(Self::ServerError),
            _ => None,
        }
    }

    pub fn word(self) -> &'static str {
        match self {
            Self::Redirection => "3xx",
            Self::ClientError => "4xx",
            Self::ServerError => "5xx",
            Self::Grpc => "grpc",
        }
    }
}
