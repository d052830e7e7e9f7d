//! The report as one HTML file, with no scripts and no external resources.

use hdrhistogram::Histogram;
use html_escape::encode_text;
use plotters::style::RGBColor;

use super::chart::{Chart, Series, Style};
use super::timeline::{Slice, Timeline};
use super::{Line, Report};
use crate::record::{Fault, seconds};

const STYLE: &str = include_str!("page.css");

const BLUE: RGBColor = RGBColor(0x1f, 0x6f, 0xb5);
const PALE_BLUE: RGBColor = RGBColor(0x7d, 0xb4, 0xdd);
const GREEN: RGBColor = RGBColor(0x2a, 0x8a, 0x5c);
const AMBER: RGBColor = RGBColor(0xc9, 0x8a, 0x00);
const RED: RGBColor = RGBColor(0xc6, 0x36, 0x2f);
const VIOLET: RGBColor = RGBColor(0x7a, 0x52, 0xb3);

pub(super) fn render(report: &Report) -> String {
    let title = encode_text(&report.record.title);
    let (class, result) = if report.passed() { ("kept", "Passed") } else { ("broken", "Failed") };
    let summary = report.summary();
    let lines: String = report.lines().iter().map(row).collect();
    let charts: String = charts(report).iter().map(ToString::to_string).collect();
    let faults: String = report.record.faults.iter().map(item).collect();
    format!(
        r#"<!doctype html>
<html lang="en"><meta charset="utf-8"><title>{title}</title><style>{STYLE}</style>
<h1><span class="{class}">{result}:</span> {title}</h1>
<p>{summary}</p>
<table>{lines}</table>
<h2>Timeline</h2>
<p>Each call is drawn at the time when it was sent. The shaded spans are the faults, numbered as below.
One call in ten goes to a shard that may be at home in another zone, so a put's p99 includes a round trip.</p>
{charts}
<h2>Faults</h2>
<ol>{faults}</ol>
</html>
"#
    )
}

fn row(line: &Line) -> String {
    let (word, claim, basis) = (line.word(), encode_text(&line.claim), encode_text(&line.basis));
    let row = format!(r#"<tr><td class="{}">{word}<td>{claim}<td class="basis">{basis}"#, word.to_lowercase());
    match &line.counterexample {
        Some(example) => format!(r#"{row}<tr><td><td colspan="2"><pre>{}</pre>"#, encode_text(example)),
        None => row,
    }
}

fn item(fault: &Fault) -> String {
    let (from, until) = (seconds(fault.from), seconds(fault.until));
    format!(r#"<li>{} <span class="basis">{from:.2} to {until:.2} s</span>"#, encode_text(&fault.what))
}

fn charts(report: &Report) -> [Chart<'_>; 3] {
    let Timeline { slice_length, slices } = Timeline::of(report);
    let series = |name, colour, value: &dyn Fn(&Slice) -> Option<f64>| Series {
        name,
        colour,
        values: slices.iter().map(value).collect(),
    };
    let millis = |latencies: &Histogram<u32>, quantile| {
        (!latencies.is_empty()).then(|| latencies.value_at_quantile(quantile) as f64 / 1e6)
    };
    let rate = |count: u64| Some(count as f64 / seconds(slice_length));

    let latency = vec![
        series("put, median", PALE_BLUE, &|slice| millis(&slice.puts, 0.5)),
        series("put, p99", BLUE, &|slice| millis(&slice.puts, 0.99)),
        series("sync, p99", GREEN, &|slice| millis(&slice.syncs, 0.99)),
    ];
    let puts = vec![
        series("acknowledged", BLUE, &|slice| rate(slice.puts.len())),
        series("refused", AMBER, &|slice| rate(slice.refused_puts)),
        series("outcome unknown", VIOLET, &|slice| rate(slice.unknown_puts)),
    ];
    let losses = vec![
        series("acknowledged writes that reads show lost", RED, &|slice| Some(slice.lost_writes as f64)),
        series("answers of LOST", AMBER, &|slice| Some(slice.lost_errors as f64)),
    ];
    let chart = |title, style, series| Chart { title, style, series, record: &report.record };
    [
        chart("Latency in milliseconds", Style::LogarithmicLines, latency),
        chart("Puts a second", Style::Lines, puts),
        chart("Losses", Style::Bars, losses),
    ]
}
