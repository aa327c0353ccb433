//! One incident that stands for all the services which can have none of their own, since too many go on.

use reqpath_catalog::{Charge, Incident};

use super::judge::{Accused, Look};

/// In place of a service's name, as in the services' metrics.
const SERVICE: &str = "(other)";

pub(super) fn is_one(charge: &Charge) -> bool {
    charge.service == SERVICE
}

/// How many of these are one service's.
pub(super) fn named(ongoing: &[Incident]) -> usize {
    ongoing.iter().filter(|it| !is_one(&it.charge)).count()
}

/// It keeps no figures, so it lasts for as long as one of them is accused.
pub(super) fn of(charges: &[&Charge]) -> Charge {
    let mut services = Vec::from_iter(charges.iter().map(|it| it.service.as_str()));
    services.sort_unstable();
    Charge {
        service: SERVICE.into(),
        is_failing: charges.iter().any(|it| it.is_failing),
        is_sure: charges.iter().all(|it| it.is_sure),
        headline: format!("More services are in trouble than have incidents of their own: {}", services.join(", ")),
        detail: Vec::from_iter(charges.iter().map(|it| format!("{}.", it.headline))).join(" "),
        example: charges.iter().find_map(|it| it.example),
        ..Charge::default()
    }
}

/// Makes one of all the accused that have no incident.
pub(super) fn gather(look: &mut Look, ongoing: &[Incident]) {
    let has_none = |it: &mut Accused| ongoing.iter().all(|known| known.charge.service != it.charge.service);
    let left = look.accused.extract_if(.., has_none).filter(|it| it.is_clear && it.felt_after_ms.is_some());
    let left = Vec::from_iter(left);
    if let Some(last_hot) = left.iter().map(|it| it.last_hot).max_by_key(|step| step.map(|it| it.until_ms)) {
        let charge = of(&Vec::from_iter(left.iter().map(|it| &it.charge)));
        look.accused.push(Accused { charge, last_hot, ..Accused::default() });
    }
}
