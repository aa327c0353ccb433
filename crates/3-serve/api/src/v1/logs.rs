//! Each span's link to its logs, from the cluster's template.

use jiff::Timestamp;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqpath_records::{MILLISECOND_NS, SECOND_NS, TraceId};

use super::{SpanView, TraceView};

/// Lines are written a little before and after a request, and some logs keep only seconds.
const MARGIN_NS: i64 = 2 * SECOND_NS;
const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_');

impl TraceView {
    pub(super) fn add_links_to_logs(&mut self, template: &str) {
        for span in &mut self.spans {
            let own_id = span.sdk_spans.first().map(|sdk| sdk.trace_id).or(span.propagated_id);
            span.logs = Some(fill(template, span, own_id.or(self.propagated_id).unwrap_or(self.parts[span.part].id)));
        }
    }
}

/// Other braces stay, since a link may hold JSON or a query of its own.
fn fill(template: &str, span: &SpanView, id: TraceId) -> String {
    // Logs are stamped by the host's clock.
    let raw_ns = |text: &str| text.parse::<i64>().unwrap_or(0);
    let from_ms = raw_ns(&span.raw_start_ns).saturating_sub(MARGIN_NS) / MILLISECOND_NS;
    let until_ms =
        raw_ns(span.raw_end_ns.as_ref().unwrap_or(&span.raw_start_ns)).saturating_add(MARGIN_NS) / MILLISECOND_NS;
    let time = |ms| Timestamp::from_millisecond(ms).unwrap_or_default().to_string();
    let label = |key: &str| span.labels.get(key).cloned().unwrap_or_default();
    let value = |name: &str| {
        Some(match name {
            "service" => span.service.clone(),
            "host" => span.host.clone(),
            "instance" => span.instance.clone(),
            "pod" | "namespace" => label(name),
            "trace_id" => id.to_string(),
            "from" => time(from_ms),
            "until" => time(until_ms),
            "from_ms" => from_ms.to_string(),
            "until_ms" => until_ms.to_string(),
            _ => label(name.strip_prefix("label.")?),
        })
    };
    let mut pieces = template.split('{');
    let first = pieces.next().unwrap_or_default().to_owned();
    pieces.fold(first, |link, piece| match piece.split_once('}').and_then(|(name, rest)| Some((value(name)?, rest))) {
        Some((value, rest)) => format!("{link}{}{rest}", utf8_percent_encode(&value, RESERVED)),
        None => format!("{link}{{{piece}"),
    })
}
