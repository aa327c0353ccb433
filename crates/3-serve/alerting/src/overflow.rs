//! One incident that stands for all the services which can have none of their own, since too many go on.

use reqpath_catalog::Charge;

use super::echoes::is_foremost;
use super::judge::{Accused, Look};

/// In place of a service's name, as in the services' metrics.
const SERVICE: &str = "(other)";
const OPENING: &str = "More services are in trouble than have incidents of their own: ";
/// The headline names them all.
const DETAILED_MAX: usize = 16;

pub(super) fn is_one(charge: &Charge) -> bool {
    charge.service == SERVICE
}

/// Whether it is one, and has a service that it did not.
pub(super) fn names_more(charge: &Charge, before: &Charge) -> bool {
    let [now, before] =
        [charge, before].map(|it| it.headline.strip_prefix(OPENING).map_or(Vec::new(), |it| it.split(", ").collect()));
    is_one(charge) && now.iter().any(|it| !before.contains(it))
}

/// It keeps no figures, so it lasts for as long as one of them is accused.
pub(super) fn of(charges: &[&Charge]) -> Charge {
    let mut services = Vec::from_iter(charges.iter().map(|it| it.service.as_str()));
    services.sort_unstable();
    services.dedup();
    Charge {
        service: SERVICE.into(),
        is_failing: charges.iter().any(|it| it.is_failing),
        is_sure: charges.iter().all(|it| it.is_sure),
        headline: format!("{OPENING}{}", services.join(", ")),
        detail: Vec::from_iter(charges.iter().take(DETAILED_MAX).map(|it| format!("{}.", it.headline))).join(" "),
        example: charges.iter().find_map(|it| it.example),
        ..Charge::default()
    }
}

/// Makes one of all the accused that have no incident.
pub(super) fn gather(look: &mut Look, ongoing: &[&Charge]) {
    let has_none = |it: &mut Accused| ongoing.iter().all(|known| known.service != it.charge.service);
    let named = ongoing.iter().copied().filter(|it| !is_one(it));
    let all = Vec::from_iter(look.accused.extract_if(.., has_none).filter(|it| it.is_no_echo_of(named.clone())));
    let left =
        Vec::from_iter((0..all.len()).filter(|&at| all[at].is_clear || is_foremost(&all, at)).map(|at| &all[at]));
    if let Some(&last_hot) = left.iter().filter_map(|it| it.hot.last()).max_by_key(|step| step.until_ms) {
        let charge = of(&Vec::from_iter(left.iter().map(|it| &it.charge)));
        let is_certain = left.iter().any(|it| it.fails_for_sure());
        let felt_after_ms = Some(last_hot.since_ms);
        look.accused.push(Accused { charge, is_certain, felt_after_ms, hot: vec![last_hot], ..Accused::default() });
    }
}
