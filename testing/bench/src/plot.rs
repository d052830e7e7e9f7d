//! The plot of a sweep: p99 against load, for puts and for syncs, on logarithmic axes.

use std::fmt;
use std::path::Path;
use std::str::FromStr;

use plotters::coord::Shift;
use plotters::prelude::*;

use crate::{Op, Report};

const SIZE: (u32, u32) = (1100, 520);
const FONT: &str = "sans-serif";
const LEGEND_ROW: i32 = 22;

/// Colours that readers with any common colour blindness can tell apart.
const COLOURS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(110, 110, 110),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
];

/// Each panel's kind of request, and Kestrel's latency budget for that kind in milliseconds.
const PANELS: [(Op, f64); 2] = [(Op::Put, 1.0), (Op::Sync, 20.0)];

/// The range of the vertical axis, in milliseconds. Anything slower, including a miss, is drawn as a cross at the top.
const FASTEST: f64 = 0.03;
const SLOWEST: f64 = 1000.0;

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;

/// One run's point on the plot. The text form is one comma-separated line: the title, and then the three numbers.
#[derive(Clone, Debug, PartialEq)]
pub struct Point {
    title: String,
    puts_per_second: f64,
    /// The p99 for each panel.
    p99_ms: [f64; 2],
}

impl From<&Report> for Point {
    fn from(report: &Report) -> Self {
        let p99 =
            |op| report.stats.rows().iter().find(|row| row.op == op).map(|row| row.latencies.quantile(0.99).millis());
        let p99_ms = PANELS.map(|(op, _)| p99(op).unwrap_or(f64::NAN));
        Self { title: report.title(), puts_per_second: report.workload.puts.into(), p99_ms }
    }
}

impl fmt::Display for Point {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{},{},{},{}", self.title, self.puts_per_second, self.p99_ms[0], self.p99_ms[1])
    }
}

impl FromStr for Point {
    type Err = anyhow::Error;

    fn from_str(line: &str) -> anyhow::Result<Self> {
        let [sync, put, rate, title] = line.rsplitn(4, ',').collect::<Vec<_>>()[..] else {
            anyhow::bail!("{line:?} is not `title,puts a second,put p99,sync p99`");
        };
        Ok(Self { title: title.to_owned(), puts_per_second: rate.parse()?, p99_ms: [put.parse()?, sync.parse()?] })
    }
}

/// Writes an SVG file with a dot for each of `points`, and for each title a line through the medians.
pub fn plot(points: &[Point], path: &Path) -> anyhow::Result<()> {
    let mut titles: Vec<String> = Vec::new();
    for point in points {
        if !titles.contains(&point.title) {
            titles.push(point.title.clone());
        }
    }
    let page = SVGBackend::new(path, SIZE).into_drawing_area();
    page.fill(&WHITE)?;
    let legend_rows = titles.len().div_ceil(PANELS.len()) as i32 + 1;
    let (panels, legend) = page.split_vertically(SIZE.1 as i32 - LEGEND_ROW * legend_rows);
    for (panel, area) in panels.split_evenly((1, PANELS.len())).iter().enumerate() {
        draw_panel(area, points, &titles, panel)?;
    }
    for (position, (title, colour)) in titles.iter().zip(COLOURS.iter().cycle()).enumerate() {
        let (x, y) = (180 + 420 * (position % 2) as i32, 10 + LEGEND_ROW * (position / 2) as i32);
        legend.draw(&PathElement::new([(x, y), (x + 28, y)], colour.stroke_width(3)))?;
        legend.draw(&Text::new(title.as_str(), (x + 36, y - 6), (FONT, 17)))?;
    }
    Ok(page.present()?)
}

fn draw_panel(area: &Area, points: &[Point], titles: &[String], panel: usize) -> anyhow::Result<()> {
    let (op, budget) = PANELS[panel];
    let mut rates: Vec<f64> = points.iter().map(|point| point.puts_per_second.max(1.0)).collect();
    rates.sort_by(f64::total_cmp);
    rates.dedup();
    let (left, right) = (rates.first().unwrap_or(&1.0) / 1.2, rates.last().unwrap_or(&1.0) * 1.2);
    let mut chart = ChartBuilder::on(area)
        .caption(format!("{} p99 (dashed: the budget; cross: off the scale)", op.name()), (FONT, 19))
        .margin(16)
        .x_label_area_size(48)
        .y_label_area_size(60)
        .build_cartesian_2d(
            (left..right).log_scale().with_key_points(rates),
            (FASTEST..SLOWEST).log_scale().with_key_points(vec![0.1, 0.3, 1.0, 3.0, 10.0, 30.0, 100.0, 300.0]),
        )?;
    chart
        .configure_mesh()
        .light_line_style(TRANSPARENT)
        .bold_line_style(RGBColor(228, 228, 228))
        .label_style((FONT, 15))
        .x_desc("thousands of puts a second")
        .y_desc("milliseconds")
        .x_label_formatter(&|rate| (rate / 1000.0).to_string())
        .y_label_formatter(&f64::to_string)
        .draw()?;
    chart.draw_series(DashedLineSeries::new([(left, budget), (right, budget)], 6, 5, BLACK.into()))?;
    for (title, colour) in titles.iter().zip(COLOURS.iter().cycle()) {
        let runs = points.iter().filter(|point| point.title == *title && !point.p99_ms[panel].is_nan());
        let mut points: Vec<_> =
            runs.map(|run| (run.puts_per_second, run.p99_ms[panel].clamp(FASTEST, SLOWEST))).collect();
        points.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.total_cmp(&b.1)));
        let medians = points.chunk_by(|a, b| a.0 == b.0).map(|runs| runs[runs.len() / 2]);
        chart.draw_series(LineSeries::new(medians, colour.stroke_width(2)))?;
        let (on_scale, off_scale): (Vec<_>, Vec<_>) = points.into_iter().partition(|point| point.1 < SLOWEST);
        chart.draw_series(on_scale.into_iter().map(|point| Circle::new(point, 3, colour.filled())))?;
        chart.draw_series(off_scale.into_iter().map(|point| Cross::new(point, 5, colour.stroke_width(2))))?;
    }
    Ok(())
}
