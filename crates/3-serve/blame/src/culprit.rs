//! Whom an inquiry ends at, what they are doing, and how sure that is.

use reqpath_records::{Endpoint, Name};

use crate::Party;

/// From this confidence on, a culprit is named without a hedge.
pub const SURE_FROM: f64 = 0.7;
/// What is left of the confidence by a doubt that is worth a mention, and by one that has a rival just as likely.
pub(crate) const NEARLY: f64 = 0.9;
pub(crate) const TOSS_UP: f64 = 0.55;

/// What a culprit is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Fault {
    Errors,
    Rejects,
    Throttles,
    Refuses,
    Unreachable,
    Drops,
    /// It serves nobody any more, and nobody is seen to try.
    Gone,
    /// Its requests get no answer.
    Hangs,
    Slow,
    /// Calls lose time, or fail, on their way to or from it.
    Network,
    /// It makes many more calls than it did.
    Floods,
    /// It gives up on calls that take no longer than they did.
    Impatient,
}

/// What could not be seen, or speaks for someone else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// The accused has connections to this party whose calls cannot be read.
    Unreadable(Party),
    /// Its calls to this party can be timed, but their answers cannot be read.
    Hidden(Party),
    /// Its own answers cannot be read, and are judged by their sizes.
    JudgedBySize,
    /// Its answers are no errors, but this party fails after those of an unusual size.
    OddSizes(Party),
    /// The calls to it cannot be read, and are judged by a sample of their timing.
    Sampled,
    /// Its agent did not report most of its requests.
    Unreported,
    /// It has no agent, so nothing is known of what it calls.
    Unobserved,
    /// It is taken to lie behind this address, which has no agent.
    Proxied(Party),
    /// This callee has become slower too, has begun to fail some calls, or has stopped being called.
    AlsoSlow(Party),
    AlsoFailing(Party),
    Uncalled(Party),
    /// It waits for this callee, and nothing earlier shows how long that should take.
    Uncompared(Party),
    /// The other end of the troubled calls may be at fault instead.
    OtherEnd(Party),
    UnsureLinks,
    /// Its status is 502 or 504.
    Gateway,
    /// It was reached through this service, which is called in a way that no agent sees, such as a Unix socket.
    Unconnected(Name),
    /// Such a service may be what it calls.
    MaybeBehind(Party),
    /// It is such a service, and is taken to serve what this proxy is not seen to pass on.
    Upstream(Party),
    /// It is a proxy, and nothing is seen that might serve those requests.
    UnseenUpstream,
    /// What it turns down may really be wrong.
    BadRequests,
    /// This party has about as large a part in the trouble.
    Shared(Party),
    /// Several services that do not wait for it have become slower with it.
    InCompany,
    /// Traces that it was judged against could not be read.
    OutOfReach,
    /// It fails as large a share of its calls as it did before the trouble.
    Unchanged,
    /// The requests were given up by their users, sooner than they usually end.
    UsersLeft,
    /// It is an entry, and may only be waiting for what its users send or take.
    SlowUsers,
    /// The added time is that of a new entry's requests, which may be meant to be heavy.
    NewEntry,
}

#[derive(Clone, Debug)]
pub struct Culprit {
    pub party: Party,
    pub fault: Fault,
    pub method: Name,
    /// Where the calls went that it did not answer.
    pub address: Option<Endpoint>,
    /// Each with the confidence that it leaves, the gravest first.
    pub(crate) doubts: Vec<(Doubt, f64)>,
    /// The services that passed its trouble on, the outermost first.
    pub through: Vec<Name>,
}

impl Doubt {
    /// Who else it may be.
    pub fn rival(self) -> Option<Party> {
        use Doubt::*;
        match self {
            Unreadable(party) | OddSizes(party) | Hidden(party) | AlsoSlow(party) | AlsoFailing(party)
            | Uncalled(party) | MaybeBehind(party) | Upstream(party) | Uncompared(party) | OtherEnd(party)
            | Shared(party) => Some(party),
            JudgedBySize | Sampled | Unreported | Unobserved | Proxied(_) | UnsureLinks | Gateway | Unconnected(_)
            | BadRequests | InCompany | UnseenUpstream | OutOfReach | Unchanged | UsersLeft | SlowUsers | NewEntry => {
                None
            }
        }
    }
}

impl Culprit {
    pub fn doubt_for_lack_of_traces(&mut self) {
        self.doubt(Doubt::OutOfReach, TOSS_UP);
    }

    pub(crate) fn new(party: Party, fault: Fault, method: Name) -> Self {
        Culprit { party, fault, method, address: None, doubts: Vec::new(), through: Vec::new() }
    }

    pub fn is_sure(&self) -> bool {
        self.confidence() >= SURE_FROM
    }

    /// Doubts do not multiply: the gravest decides.
    pub fn confidence(&self) -> f64 {
        self.doubts.first().map_or(1.0, |&(_, confidence)| confidence)
    }

    /// The gravest first.
    pub fn doubts(&self) -> impl Iterator<Item = Doubt> {
        self.doubts.iter().map(|&(doubt, _)| doubt)
    }

    pub(crate) fn doubt(&mut self, doubt: Doubt, confidence: f64) {
        self.doubts.retain(|&(known, _)| known != doubt);
        self.doubts.insert(self.doubts.partition_point(|&(_, known)| known <= confidence), (doubt, confidence));
    }

    pub(crate) fn has_passed(&self, party: Party) -> bool {
        party == self.party || matches!(party, Party::Service(service) if self.through.contains(&service))
    }
}
