//! Whom an inquiry ends at, what they are doing, and how sure that is.

use reqpath_records::{Endpoint, Name};

use crate::Party;

/// From this confidence on, a culprit is named without a hedge.
pub(crate) const SURE_FROM: f64 = 0.7;
/// What is left of the confidence by a doubt that is worth a mention, and by one that has a rival just as likely.
const NEARLY: f64 = 0.9;
const TOSS_UP: f64 = 0.55;

/// What a culprit is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Fault {
    Errors,
    Rejects,
    Throttles,
    Refuses,
    Unreachable,
    Drops,
    /// Its callers' TLS handshakes with it fail.
    Handshakes,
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
    /// The answers that it gets from this party cannot be read.
    Unread(Party),
    /// Its own answers are judged only by their sizes and times.
    Indirect,
    /// The calls that show its trouble may only have had their ends lost or misread.
    Unproven,
    /// Its agent did not report most of its requests.
    Unreported,
    /// It has no agent, so nothing is known of what it calls.
    Unobserved,
    /// It is taken to lie behind this address, which has no agent.
    Proxied(Party),
    /// It seems to pass the requests on in a way that no agent saw.
    UnseenUpstream,
    /// This callee of it has changed too, though not enough to explain it.
    Callee(Party, Fault),
    /// It makes fewer calls to this callee, though some go on.
    FewerCalls(Party),
    /// The other end of the troubled calls may be at fault instead.
    OtherEnd(Party),
    /// It has turned to this port, where nothing ever answered. Its callee may have yet to listen there.
    NewPort(Party),
    /// The other end is its users, who may ask wrongly, go away, or be on slow links.
    Users,
    /// Others have much of the harm, and this party most.
    Shared(Party),
    /// The same requests may have failed at this other callee of its caller.
    Beside(Party),
    /// It has always failed a little, and among many services some such rise comes by chance.
    Chance,
    /// Its failures are new, but too little has been seen to date them, and so to tell what became of its calls.
    Undated,
    /// Most services that do not wait for it have become slower with it.
    InCompany,
    /// It fails as large a share of its calls as it did before the trouble.
    Unchanged,
    /// Its slow requests take no longer than some always did, and the rest are still quick.
    HeavierMix,
    /// Only a few seconds show what is usual.
    ShortHistory,
    /// Traces that it was judged against could not be read.
    OutOfReach,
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
    /// The service in which the harmed requests end without having met it, as behind a breaker or in a queue.
    pub ends_in: Option<Name>,
    /// Whether it has a caller's time because that is taken to pause before its retries. Only traces can bear that out.
    pub is_by_retries: bool,
}

impl Doubt {
    /// Who else it may be.
    pub fn rival(self) -> Option<Party> {
        match self {
            Doubt::Unread(party)
            | Doubt::Callee(party, _)
            | Doubt::FewerCalls(party)
            | Doubt::OtherEnd(party)
            | Doubt::NewPort(party)
            | Doubt::Beside(party)
            | Doubt::Shared(party) => Some(party),
            _ => None,
        }
    }
}

impl Culprit {
    pub(crate) fn new(party: Party, fault: Fault, method: Name) -> Self {
        Culprit {
            party,
            fault,
            method,
            address: None,
            doubts: Vec::new(),
            through: Vec::new(),
            ends_in: None,
            is_by_retries: false,
        }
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

    /// Whether it would be sure if no other party had harm.
    pub fn is_clear(&self) -> bool {
        self.is_sure() || self.doubts().all(|doubt| matches!(doubt, Doubt::Shared(_)))
    }

    /// Whether its doubts are only of what records cannot show. With any other, a few more seconds often move the blame.
    pub fn is_settled(&self) -> bool {
        use Doubt::*;
        self.doubts().all(|doubt| {
            matches!(doubt, Unread(_) | Indirect | Unreported | Unobserved | Proxied(_) | UnseenUpstream)
                || matches!(doubt, Callee(_, Fault::Gone) | FewerCalls(_) | OtherEnd(_) | NewPort(_) | Beside(_))
        })
    }

    /// It is no longer sure.
    pub fn doubt(&mut self, doubt: Doubt) {
        self.grade(doubt, TOSS_UP);
    }

    /// It stays sure.
    pub(crate) fn mention(&mut self, doubt: Doubt) {
        self.grade(doubt, NEARLY);
    }

    pub(crate) fn grade(&mut self, doubt: Doubt, confidence: f64) {
        if !self.doubts.iter().any(|&(known, graded)| known == doubt && graded <= confidence) {
            self.doubts.retain(|&(known, _)| known != doubt);
            self.doubts.insert(self.doubts.partition_point(|&(_, known)| known <= confidence), (doubt, confidence));
        }
    }

    pub(crate) fn has(&self, doubt: Doubt) -> bool {
        self.doubts().any(|known| known == doubt)
    }

    /// Whether it is this party, or its trouble came through that.
    pub fn has_passed(&self, party: Party) -> bool {
        party == self.party || party.service().is_some_and(|service| self.through.contains(&service))
    }
}
