//! Draws lines or bars against time, as SVG, with the faults shaded behind them.

use std::fmt::{self, Write};

use html_escape::encode_text;

use crate::record::{Record, seconds};

const WIDTH: f64 = 1000.0;
const HEIGHT: f64 = 170.0;
/// Room for the labels of the axes.
const LEFT: f64 = 60.0;
const MARGIN: f64 = 22.0;
/// Room for a fault's number.
const LABEL_WIDTH: f64 = 16.0;
const PLOT_WIDTH: f64 = WIDTH - LEFT - MARGIN;

/// One quantity, with an optional value for each time slice of the run.
pub(super) struct Series {
    pub(super) name: &'static str,
    pub(super) colour: &'static str,
    pub(super) values: Vec<Option<f64>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Style {
    Lines,
    LogarithmicLines,
    Bars,
}

pub(super) struct Chart<'a> {
    pub(super) title: &'static str,
    pub(super) style: Style,
    pub(super) series: Vec<Series>,
    pub(super) record: &'a Record,
}

/// The values labelled on the vertical axis, from the bottom to the top, evenly spaced.
struct Axis {
    ticks: Vec<f64>,
    logarithmic: bool,
}

impl Axis {
    fn fitting(chart: &Chart) -> Self {
        let top = chart.series.iter().flat_map(|series| series.values.iter().flatten()).fold(4.0, |a, &b| b.max(a));
        if chart.style == Style::LogarithmicLines {
            return Self {
                ticks: (-1..=top.log10().ceil() as i32).map(|power| 10f64.powi(power)).collect(),
                logarithmic: true,
            };
        }
        let step = round_step(top / 4.0);
        Self { ticks: (0..=(top / step).ceil() as u32).map(|n| f64::from(n) * step).collect(), logarithmic: false }
    }

    fn y(&self, value: f64) -> f64 {
        let warp = |value: f64| if self.logarithmic { value.ln() } else { value };
        let (bottom, top) = (warp(self.ticks[0]), warp(self.ticks[self.ticks.len() - 1]));
        HEIGHT - MARGIN - (HEIGHT - 2.0 * MARGIN) * ((warp(value) - bottom) / (top - bottom)).max(0.0)
    }
}

/// The least of 1, 2 or 5 times a power of ten that is at least `least`.
fn round_step(least: f64) -> f64 {
    let power = 10f64.powf(least.log10().floor());
    [1.0, 2.0, 5.0].map(|digit| digit * power).into_iter().find(|&step| step >= least).unwrap_or(10.0 * power)
}

impl Chart<'_> {
    fn duration(&self) -> f64 {
        seconds(self.record.load_ended).max(1.0e-3)
    }

    fn x(&self, second: f64) -> f64 {
        LEFT + PLOT_WIDTH * (second / self.duration()).min(1.0)
    }

    fn draw_faults(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut label_x = 0.0;
        for (fault, number) in self.record.faults.iter().zip(1..) {
            let (x, end) = (self.x(seconds(fault.from)), self.x(seconds(fault.until)));
            let (width, height, what) = ((end - x).max(1.5), HEIGHT - 2.0 * MARGIN, encode_text(&fault.what));
            write!(f, r#"<rect class="fault" x="{x:.1}" y="{MARGIN}" width="{width:.1}" height="{height}">"#)?;
            label_x = x.max(label_x + LABEL_WIDTH);
            write!(f, r#"<title>{what}</title></rect><text x="{label_x:.1}" y="{}">{number}</text>"#, MARGIN - 5.0)?;
        }
        Ok(())
    }

    fn draw_axes(&self, axis: &Axis, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for &tick in &axis.ticks {
            let y = axis.y(tick);
            write!(f, r#"<path class="grid" d="M{LEFT} {y:.1}h{PLOT_WIDTH}"/>"#)?;
            write!(f, r#"<text x="{}" y="{:.1}" text-anchor="end">{tick}</text>"#, LEFT - 6.0, y + 4.0)?;
        }
        let step = round_step(self.duration() / 12.0).max(1.0);
        for second in (0..=self.duration() as usize).step_by(step as usize) {
            let (x, y) = (self.x(second as f64), HEIGHT - 6.0);
            write!(f, r#"<text x="{x:.1}" y="{y}" text-anchor="middle">{second} s</text>"#)?;
        }
        Ok(())
    }

    fn draw_series(&self, series: &Series, axis: &Axis, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut path = String::new();
        let mut joined = false;
        for (slice, value) in series.values.iter().enumerate() {
            let x = LEFT + PLOT_WIDTH * (slice as f64 + 0.5) / series.values.len() as f64;
            match value.map(|value| axis.y(value)) {
                Some(y) if self.style == Style::Bars => write!(path, "M{x:.1} {}V{y:.1}", HEIGHT - MARGIN)?,
                Some(y) if joined => write!(path, "L{x:.1} {y:.1}")?,
                Some(y) => write!(path, "M{x:.1} {y:.1}h.5")?,
                None => {}
            }
            joined = value.is_some();
        }
        let width = if self.style == Style::Bars { 3.5 } else { 1.4 };
        write!(f, r#"<path d="{path}" fill="none" stroke="{}" stroke-width="{width}"/>"#, series.colour)
    }
}

impl fmt::Display for Chart<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "<h3>{}", self.title)?;
        for Series { name, colour, .. } in &self.series {
            write!(f, r#" <span style="color:{colour}">&#9632; {name}</span>"#)?;
        }
        write!(f, r#"</h3><svg viewBox="0 0 {WIDTH} {HEIGHT}">"#)?;
        let axis = Axis::fitting(self);
        self.draw_faults(f)?;
        self.draw_axes(&axis, f)?;
        self.series.iter().try_for_each(|series| self.draw_series(series, &axis, f))?;
        write!(f, "</svg>")
    }
}
