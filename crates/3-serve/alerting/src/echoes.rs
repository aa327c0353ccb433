//! When one service's trouble may be only another's echo. Otherwise each is judged by its own harm, wherever it ranks.

use reqpath_catalog::{Charge, Ill, Subject};
use reqpath_records::Name;

use super::judge::Accused;

fn entries(charge: &Charge) -> Vec<(Name, Name)> {
    Vec::from_iter(charge.harmed.iter().filter_map(|it| match it.indicator.subject {
        Subject::Entry(service, method) => Some((service, method)),
        Subject::Culprit(..) => None,
    }))
}

/// Whether each harms some entries, and none that the other does or serves.
pub(super) fn are_apart(one: &Charge, other: &Charge) -> bool {
    [(one, other), (other, one)].into_iter().all(|(one, other)| {
        let (own, others) = (entries(one), entries(other));
        !own.is_empty() && own.iter().all(|it| !others.contains(it) && it.0.as_str() != other.service)
    })
}

/// Whether `other` is of the same service, and no graver.
pub(super) fn covers(charge: &Charge, other: &Charge) -> bool {
    charge.service == other.service && (charge.is_failing || !other.is_failing)
}

impl Accused {
    /// Whether it harms requests that the other does not, and neither's calls lead to the other.
    fn is_apart_from(&self, other: &Charge) -> bool {
        let harms_no_entry = entries(other).is_empty() && !entries(&self.charge).is_empty();
        !self.kin.contains(&other.service) && (harms_no_entry || are_apart(&self.charge, other))
    }

    /// Whether it is surely critical, and the other would wake nobody.
    fn is_graver_than(&self, other: &Charge) -> bool {
        (self.is_clear || self.is_certain) && self.charge.severity() > other.severity()
    }

    /// Whether users' requests have failed, and that is no hiccup.
    pub fn fails_for_sure(&self) -> bool {
        self.has_failed_requests && self.is_clear || self.is_certain
    }

    /// Whether what is told of the other says nothing of this.
    pub fn stands_beside(&self, other: &Charge) -> bool {
        self.is_apart_from(other) || self.is_graver_than(other)
    }

    /// Whether it is worth an incident beside these.
    pub fn is_no_echo_of<'a>(&self, others: impl IntoIterator<Item = &'a Charge>) -> bool {
        let is_no_echo = |other: &Charge| {
            self.is_clear || self.stands_beside(other) || self.is_certain && !self.kin.contains(&other.service)
        };
        self.felt_after_ms.is_some() && others.into_iter().all(is_no_echo)
    }

    /// Whether failures clearly began in it, which did not come from waiting. Another's fault reaches a service that it does
    /// not fail only by holding it up.
    pub fn fails_by_itself(&self) -> bool {
        let own = self.charge.harmed.iter().filter(|it| matches!(it.indicator.subject, Subject::Culprit(..)));
        let ills = Vec::from_iter(own.map(|it| it.indicator.ill));
        self.is_clear
            && ills.contains(&Ill::Failed)
            && ills.iter().all(|it| matches!(it, Ill::Failed | Ill::FailedCalls))
    }
}

/// Whether this one would head the ranking, were it not for troubles that have nothing to do with it. Harm that is not
/// new, or that nobody feels, is told only where there is no other.
pub(super) fn is_foremost(ranking: &[Accused], at: usize) -> bool {
    let own = &ranking[at];
    ranking[..at].iter().all(|other| own.felt_after_ms.is_some() && own.stands_beside(&other.charge))
}
