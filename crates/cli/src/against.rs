//! The tables that `--against` adds to a command's page.

use reqpath_api::text::{duration, percent, period, rate};
use reqpath_api::v1::{Against, Traffic};

use crate::terminal::Page;

/// The rate, the failed share, the median and the 99th percentile.
pub fn figures(traffic: &Traffic) -> [String; 4] {
    let [median, slow] = [traffic.p50_ns, traffic.p99_ns].map(|ns| ns.map_or("-".into(), duration));
    [rate(traffic.per_second), percent(traffic.failed as f64 / traffic.calls.max(1) as f64), median, slow]
}

pub fn show(page: &mut Page, against: &Option<Against>, limit: usize) {
    let Some(against) = against else { return };
    let lists = [("NEW", &against.new), ("GONE", &against.gone), ("CHANGED", &against.changed)];
    let found = match (against.is_stored, lists.iter().all(|(_, list)| list.rows.is_empty())) {
        (false, _) => ": no call of that time is stored",
        (true, true) => ": nothing is new, gone or clearly changed",
        (true, false) => "",
    };
    page.line("");
    page.line(format!("Against {}{found}.", period(against.period)));
    if let Some([rate, failed, median, slow]) = against.requests.as_ref().map(figures) {
        page.line(format!("Requests then: {rate}, {failed} failed, median {median}, 99th percentile {slow}."));
    }
    page.note_coverage(&against.coverage);
    for (title, list) in lists.into_iter().filter(|(_, list)| !list.rows.is_empty()) {
        page.line("");
        page.row([title, "NAME", "HOW"]);
        for change in list.rows.iter().take(limit) {
            let how = format!("{}{}", change.text, if change.sure { "" } else { " (not sure)" });
            page.row([format!("{:?}", change.subject.kind).to_lowercase(), change.subject.to_string(), how]);
        }
        page.note_more(list.rows.len() + list.left_out, limit.min(list.rows.len()));
    }
}
