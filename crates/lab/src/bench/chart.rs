//! A line chart over the run's seconds, as inline SVG, with phases and faults marked.

use std::fmt;

use super::report::Report;

const WIDTH: f64 = 960.0;
const LEFT: f64 = 60.0;
const RIGHT: f64 = WIDTH - 16.0;
const PLOT_HEIGHT: f64 = 190.0;
/// Each fault has a row above the plot, so that overlapping ones stay legible.
const ROW: f64 = 15.0;
/// The Okabe-Ito palette, which colour-blind readers can tell apart.
const COLOURS: [&str; 6] = [
    "#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#555555",
];

pub struct Chart<'a> {
    pub report: &'a Report,
    pub title: &'a str,
    /// A label, and a value for each second that has one.
    pub lines: Vec<(String, Vec<Option<f64>>)>,
    /// For waits, which span orders of magnitude. Seconds with failures are then marked at the top.
    pub logarithmic: bool,
}

/// The values at the grid lines, lowest first.
struct Scale {
    ticks: Vec<f64>,
    logarithmic: bool,
    top: f64,
}

/// 1, 2, 5, 10, 20, 50 and so on, from a hundredth.
fn round_numbers() -> impl Iterator<Item = f64> {
    (0..18).flat_map(|power| [1.0, 2.0, 5.0].map(|digit| digit * 10f64.powi(power) / 100.0))
}

fn ticks_up_to(most: f64, about: f64) -> impl Iterator<Item = f64> {
    let step = round_numbers()
        .find(|step| step * about >= most)
        .unwrap_or(most);
    (0..=(most / step).ceil() as u32).map(move |n| (f64::from(n) * step * 100.0).round() / 100.0)
}

impl Scale {
    fn y(&self, value: f64) -> f64 {
        let stretch = |value: f64| {
            if self.logarithmic {
                value.max(self.ticks[0]).ln()
            } else {
                value
            }
        };
        let (low, high) = (
            stretch(self.ticks[0]),
            stretch(self.ticks[self.ticks.len() - 1]),
        );
        self.top + PLOT_HEIGHT * (high - stretch(value)) / (high - low)
    }
}

impl Chart<'_> {
    fn x(&self, second: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (second / self.report.series.len() as f64).min(1.0)
    }

    fn scale(&self, top: f64) -> Scale {
        let values = || {
            self.lines
                .iter()
                .flat_map(|(_, values)| values.iter().flatten().copied())
        };
        let most = values().fold(1.0, f64::max);
        let least = values().fold(most, f64::min).max(0.02);
        let ticks = if self.logarithmic {
            let from = round_numbers().take_while(|tick| *tick < least).count() - 1;
            let to = round_numbers().take_while(|tick| *tick <= most).count();
            round_numbers().take(to + 1).skip(from).collect()
        } else {
            ticks_up_to(most, 5.0).collect()
        };
        Scale {
            ticks,
            logarithmic: self.logarithmic,
            top,
        }
    }

    /// The spans to mark: label, start, end and row.
    fn marks(&self) -> Vec<(String, f64, f64, usize)> {
        let faults = self
            .report
            .faults
            .iter()
            .map(|f| (format!("{} {}", f.kind, f.target), f.start_s, f.end_s));
        let reopenings = self
            .report
            .reopenings
            .iter()
            .map(|r| ("reopen".to_owned(), r.asked_s, r.answered_s));
        let mut row_ends: Vec<f64> = Vec::new();
        let place = |(label, start, end): (String, f64, f64)| {
            let (start, end) = (self.x(start), self.x(end));
            let row = row_ends
                .iter()
                .position(|taken| *taken < start)
                .unwrap_or(row_ends.len());
            row_ends.resize(row_ends.len().max(row + 1), 0.0);
            row_ends[row] = end.max(start + 6.5 * label.len() as f64);
            (label, start, end, row)
        };
        faults.chain(reopenings).map(place).collect()
    }

    fn axes(&self, f: &mut fmt::Formatter<'_>, scale: &Scale) -> fmt::Result {
        let (top, bottom) = (scale.top, scale.top + PLOT_HEIGHT);
        for tick in &scale.ticks {
            let y = scale.y(*tick);
            write!(f, r#"<path class="grid" d="M{LEFT} {y:.1}H{RIGHT}"/>"#)?;
            write!(
                f,
                r#"<text x="{}" y="{:.1}" text-anchor="end">{tick}</text>"#,
                LEFT - 6.0,
                y + 4.0
            )?;
        }
        let seconds = self.report.series.len() as f64;
        for tick in ticks_up_to(seconds, 12.0).filter(|tick| *tick <= seconds) {
            let (x, y) = (self.x(tick), bottom + 16.0);
            write!(
                f,
                r#"<text x="{x:.1}" y="{y}" text-anchor="middle">{tick} s</text>"#
            )?;
        }
        let mut starts = self
            .report
            .phases
            .iter()
            .skip(1)
            .map(|phase| self.x(phase.start_s as f64));
        starts.try_for_each(|x| write!(f, r#"<path class="phase" d="M{x:.1} {top}V{bottom}"/>"#))
    }

    fn line(&self, values: &[Option<f64>], scale: &Scale) -> String {
        let point = |(at, value): (usize, &Option<f64>)| {
            let pen = if at > 0 && values[at - 1].is_some() {
                'L'
            } else {
                'M'
            };
            // `h0` draws a dot where a value stands alone.
            value.map(|value| {
                format!(
                    "{pen}{:.1} {:.1}h0",
                    self.x(at as f64 + 0.5),
                    scale.y(value)
                )
            })
        };
        values.iter().enumerate().filter_map(point).collect()
    }
}

impl fmt::Display for Chart<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let marks = self.marks();
        let scale =
            self.scale(10.0 + ROW * marks.iter().map(|mark| mark.3 + 1).max().unwrap_or(0) as f64);
        let (title, top, bottom) = (self.title, scale.top, scale.top + PLOT_HEIGHT);
        let failures = self
            .report
            .series
            .iter()
            .filter(|point| self.logarithmic && point.failed > 0);
        let failures: Vec<_> = failures
            .map(|point| self.x(point.second as f64 + 0.5))
            .collect();

        write!(f, "<figure><figcaption><b>{title}</b>")?;
        for ((label, _), colour) in self.lines.iter().zip(COLOURS.iter().cycle()) {
            write!(
                f,
                r#" <span><i style="background:{colour}"></i>{label}</span>"#
            )?;
        }
        if !failures.is_empty() {
            write!(f, r#" <span class="bad">● some failed</span>"#)?;
        }
        write!(
            f,
            r#"</figcaption><svg viewBox="0 0 {WIDTH} {}" role="img" aria-label="{title}">"#,
            bottom + 24.0
        )?;
        for (label, start, end, row) in marks {
            let (y, width) = (ROW * row as f64, (end - start).max(1.0));
            write!(
                f,
                r#"<rect class="fault" x="{start:.1}" y="{y}" width="{width:.1}" height="{}"/>"#,
                bottom - y
            )?;
            write!(
                f,
                r#"<text x="{:.1}" y="{}">{label}</text>"#,
                (start + 3.0).min(RIGHT - 60.0),
                y + 12.0
            )?;
        }
        self.axes(f, &scale)?;
        for ((_, values), colour) in self.lines.iter().zip(COLOURS.iter().cycle()) {
            write!(
                f,
                r#"<path class="line" stroke="{colour}" d="{}"/>"#,
                self.line(values, &scale)
            )?;
        }
        failures
            .iter()
            .try_for_each(|x| write!(f, r#"<circle cx="{x:.1}" cy="{top}" r="3"/>"#))?;
        writeln!(f, "</svg></figure>")
    }
}
