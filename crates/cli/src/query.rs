//! `reqpath query`: a question in TraceQL.

use reqpath_api::text::{count, counted, duration, percent, period, rate, time};
use reqpath_api::v1::{Answered, Attribute, Match, MatchedSpan, Measurement, Question, Series, Unit};

use crate::remote::Remote;
use crate::terminal::{Page, print_json};

const BARS: [char; 8] = ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
const BARS_MAX: usize = 60;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    remote: Remote,
    #[command(flatten)]
    question: Question,
    /// Print the API's answer
    #[arg(long)]
    json: bool,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let answer = args.remote.client()?.query(&args.question).await?;
    if args.json {
        return print_json(&answer);
    }
    let mut page = Page::default();
    match &answer.metric {
        Some(metric) if !metric.series.is_empty() => series(&mut page, metric, &answer),
        None if !answer.traces.is_empty() => traces(&mut page, &answer),
        _ => page.line(format!("No span from {} matches.", period(answer.period))),
    }
    if let Some(Measurement { sampled_one_in: one_in @ 2.., .. }) = answer.metric {
        page.line(format!(
            "This is an estimate from one trace in {}. For all, add `with(sample=false)`.",
            count(one_in)
        ));
    }
    if let Some(share) = answer.unsure_share.filter(|&share| share > 0.0) {
        page.line(format!(
            "{} of this is from traces that are incomplete, or whose links are not sure.",
            percent(share)
        ));
    }
    answer.warnings.iter().for_each(|warning| page.line(format!("Note: {}.", warning.message.trim_end_matches('?'))));
    page.note_coverage(&answer.coverage);
    page.print()
}

fn listed(attributes: &[Attribute]) -> String {
    Vec::from_iter(attributes.iter().map(|it| format!("{}={}", it.name, it.text()))).join(" ")
}

fn traces(page: &mut Page, answer: &Answered) {
    page.row(["TRACE AND SPANS", "START", "DURATION", "WHERE", ""]);
    for Match { trace, unsure, sets } in &answer.traces {
        let outcome = crate::search::outcome(trace) + if *unsure { ", links not sure" } else { "" };
        let took = trace.duration_ns.map_or("-".into(), duration);
        page.row([trace.trace_id.to_string(), time(trace.start_ms), took, trace.entry.to_string(), outcome]);
        for set in sets {
            for MatchedSpan { id, place, offset_ns, duration_ns, failed, attributes } in &set.spans {
                let (start, took) = (format!("+{}", duration(*offset_ns)), duration_ns.map_or("-".into(), duration));
                let notes =
                    [if *failed { "error".into() } else { String::new() }, listed(&set.attributes), listed(attributes)];
                let notes = Vec::from_iter(notes.into_iter().filter(|note| !note.is_empty())).join(" ");
                page.row([format!("  {id}"), start, took, place.to_string(), notes]);
            }
            if set.matched > set.spans.len() {
                page.row([&format!("  and {} more", set.matched - set.spans.len()), "", "", "", ""]);
            }
        }
    }
    if answer.next.is_some() {
        page.line("Older traces may match too: raise --limit, or give --until.");
    }
}

/// A bar stands for the greatest of its steps.
fn bars(values: &[Option<f64>]) -> String {
    let greatest = |values: &[Option<f64>]| values.iter().flatten().copied().reduce(f64::max);
    let top = greatest(values).unwrap_or(0.0);
    let bar = |value: f64| BARS[((value / top * BARS.len() as f64) as usize).min(BARS.len() - 1)];
    let steps = values.chunks(values.len().div_ceil(BARS_MAX).max(1));
    steps.map(|steps| greatest(steps).filter(|&value| value > 0.0).map_or(' ', bar)).collect()
}

fn series(page: &mut Page, metric: &Measurement, answer: &Answered) {
    let figure = |value: f64| match metric.unit {
        Unit::Seconds => duration((value * 1e9) as i64),
        Unit::SpansPerSecond => rate(value),
        Unit::Spans => count(value as u64),
        Unit::Plain => ((value * 1e3).round() / 1e3).to_string(),
    };
    let names = |series: &Series| Vec::from_iter(series.labels.iter().map(|label| label.name.clone()));
    let columns = Some(names(&metric.series[0])).filter(|first| metric.series.iter().all(|it| names(it) == *first));
    let steps = format!("{}, BY {}", period(answer.period), duration(metric.step_ms * 1_000_000));
    let headings = columns.clone().unwrap_or(vec!["SERIES".into()]).into_iter();
    page.row(headings.chain(["OVERALL".into(), "HIGHEST".into(), steps, "EXAMPLE".into()]));
    for series in &metric.series {
        let labels = match columns {
            Some(_) => series.labels.iter().map(Attribute::text).collect(),
            None => vec![listed(&series.labels)],
        };
        let highest = series.values.iter().flatten().copied().reduce(f64::max);
        let figures = [series.overall, highest].map(|value| value.map_or("-".into(), figure));
        let example = series.examples.first().map_or(String::new(), |example| example.trace_id.to_string());
        page.row(labels.into_iter().chain(figures).chain([bars(&series.values), example]));
    }
    if metric.series_left_out > 0 {
        page.line(format!("and {} with fewer spans: raise --limit", counted(metric.series_left_out as u64, "other")));
    }
}
