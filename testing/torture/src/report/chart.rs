//! Draws lines or bars against time, with the faults shaded behind them.

use std::fmt;

use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

use crate::record::{Record, seconds};

const SIZE: (u32, u32) = (1000, 180);
const FONT: (&str, u32) = ("sans-serif", 14);
const TEXT: RGBColor = RGBColor(0x66, 0x70, 0x7a);
const GRID: RGBColor = RGBColor(0xdf, 0xe3, 0xe7);
const FAULT: RGBAColor = RGBAColor(0xc6, 0x36, 0x2f, 0.09);
/// The room for a fault's number, in pixels.
const NUMBER_SIZE: i32 = 16;
/// The bottom of a logarithmic axis.
const LOG_FLOOR: f64 = 0.1;

/// One quantity, with an optional value for each time slice of the run.
pub(super) struct Series {
    pub(super) name: &'static str,
    pub(super) colour: RGBColor,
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

impl Chart<'_> {
    fn svg<Y>(&self, y_axis: Y) -> anyhow::Result<String>
    where
        Y: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
    {
        let (mut svg, duration) = (String::new(), seconds(self.record.load_ended).max(1.0e-3));
        let page = SVGBackend::with_string(&mut svg, SIZE).into_drawing_area();
        let mut chart = ChartBuilder::on(&page)
            .margin_top(NUMBER_SIZE + 4)
            .margin_right(22)
            .x_label_area_size(24)
            .y_label_area_size(60)
            .build_cartesian_2d(0.0..duration, y_axis)?;
        chart
            .configure_mesh()
            .disable_x_mesh()
            .max_light_lines(0)
            .bold_line_style(GRID)
            .axis_style(GRID)
            .label_style(FONT.into_font().color(&TEXT))
            .y_labels(6)
            .x_label_formatter(&|second| format!("{} s", *second as f32))
            .y_label_formatter(&|value| (*value as f32).to_string())
            .draw()?;

        let (bottom, top, mut number_x) = (chart.y_range().start, chart.y_range().end, 0);
        for (fault, number) in self.record.faults.iter().zip(1..) {
            let (x, y) = chart.backend_coord(&(seconds(fault.from).min(duration), top));
            let (end_x, end_y) = chart.backend_coord(&(seconds(fault.until).min(duration), bottom));
            page.draw(&Rectangle::new([(x, y), (end_x.max(x + 2), end_y)], FAULT.filled()))?;
            number_x = x.max(number_x + NUMBER_SIZE);
            page.draw(&Text::new(format!("{number}"), (number_x, y - NUMBER_SIZE), FONT.into_font().color(&TEXT)))?;
        }
        for Series { colour, values, .. } in &self.series {
            let time = |slice| duration * (f64::from(slice) + 0.5) / values.len() as f64;
            let points = values.iter().zip(0..).map(|(value, slice)| Some((time(slice), (*value)?.max(bottom))));
            // A slice with no value breaks the line.
            for run in Vec::from_iter(points).split(Option::is_none) {
                let points = run.iter().flatten().copied();
                let bar = |(x, y)| PathElement::new([(x, bottom), (x, y)], colour.stroke_width(4));
                match self.style {
                    Style::Bars => chart.draw_series(points.map(bar))?,
                    _ if run.len() == 1 => chart.draw_series(points.map(|at| Circle::new(at, 1, colour.filled())))?,
                    _ => chart.draw_series(LineSeries::new(points, colour))?,
                };
            }
        }
        page.present()?;
        drop((chart, page));
        Ok(svg)
    }
}

impl fmt::Display for Chart<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "<h3>{}", self.title)?;
        for Series { name, colour: RGBColor(red, green, blue), .. } in &self.series {
            write!(f, r#" <span style="color:rgb({red} {green} {blue})">&#9632; {name}</span>"#)?;
        }
        let top = self.series.iter().flat_map(|series| series.values.iter().flatten()).fold(4.0, |a, &b| b.max(a));
        let svg = match self.style {
            Style::LogarithmicLines => self.svg((LOG_FLOOR..top * 2.0).log_scale()),
            Style::Lines | Style::Bars => self.svg(0.0..top * 1.1),
        };
        write!(f, "</h3>{}", svg.unwrap_or_else(|error| format!("<p>cannot draw it: {error}</p>")))
    }
}
