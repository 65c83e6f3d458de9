//! Draws latency over time as a self-contained SVG: one panel for each class of operation.

use std::{
    fmt::{self, Formatter},
    ops::Range,
};

use crate::{
    report::timeline::{BUCKET_US, LatencySummary, Timeline, WINDOW_US},
    run::progress::Marker,
};

const WIDTH: f64 = 960.0;
const LEFT: f64 = 76.0;
const RIGHT: f64 = WIDTH - 28.0;
const HEADER_HEIGHT: f64 = 100.0;
const PANEL_TITLE_HEIGHT: f64 = 34.0;
const PANEL_HEIGHT: f64 = 130.0;
const TIME_AXIS_HEIGHT: f64 = 52.0;
const MARKER_COLUMN_COUNT: usize = 3;
const MARKER_ROW_HEIGHT: f64 = 22.0;
const BADGE_RADIUS: f64 = 8.0;
const STYLE: &str = "text{font:12px system-ui,sans-serif;fill:#57606a}\
    .title{font-size:19px;font-weight:600;fill:#1f2328}\
    .panel{font-size:13px;font-weight:600;fill:#1f2328}\
    .badge{font-size:10px;font-weight:600;fill:#fff;text-anchor:middle}\
    .panel,.end{stroke:#fff;stroke-width:6;paint-order:stroke}\
    .end{text-anchor:end}.middle{text-anchor:middle}circle{fill:#bc4c00}\
    path{fill:none;stroke-linejoin:round}.grid{stroke:#dfe3e8}\
    .marker{stroke:#bc4c00;stroke-dasharray:3 3}.max{stroke:#b4bcc6}\
    .p99{stroke:#0969da;stroke-width:2}.p50{stroke:#1a7f37;stroke-width:1.5}";

pub(crate) struct Plot<'a> {
    pub subtitle: String,
    pub timeline: &'a Timeline,
    pub class_names: &'a [&'static str],
    pub markers: &'a [Marker],
}

/// One line. Its name is also its CSS class.
struct Series {
    name: &'static str,
    /// Times in microseconds and latencies in milliseconds.
    points: Vec<(u64, f64)>,
}

struct Panel {
    title: String,
    worst_p99_ms: f64,
    series: [Series; 3],
}

impl fmt::Display for Plot<'_> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let panels: Vec<_> =
            (0..self.class_names.len()).filter_map(|class| self.create_panel(class)).collect();
        let get_bottom = |panel_count: usize| {
            HEADER_HEIGHT + panel_count as f64 * (PANEL_TITLE_HEIGHT + PANEL_HEIGHT)
        };
        let bottom = get_bottom(panels.len());
        let row_count = self.iter_markers().count().div_ceil(MARKER_COLUMN_COUNT);
        let height = bottom + TIME_AXIS_HEIGHT + row_count as f64 * MARKER_ROW_HEIGHT;

        let size = format!("width='{WIDTH}' height='{height}'");
        writeln!(
            formatter,
            "<svg xmlns='http://www.w3.org/2000/svg' {size} viewBox='0 0 {WIDTH} {height}'>"
        )?;
        writeln!(formatter, "<style>{STYLE}</style><rect {size} fill='#fff'/>")?;
        self.draw_header(formatter)?;
        self.draw_marker_labels(formatter, bottom + TIME_AXIS_HEIGHT)?;
        let decades = find_decades(&panels);
        for (index, panel) in panels.iter().enumerate() {
            self.draw_panel(formatter, panel, get_bottom(index + 1), &decades)?;
        }
        self.draw_time_axis(formatter, bottom)?;
        writeln!(formatter, "</svg>")
    }
}

impl Plot<'_> {
    fn create_panel(&self, class: usize) -> Option<Panel> {
        let (classes, range_us) = ([class], self.timeline.get_range_us());
        let windows: Vec<_> =
            self.timeline.iter_windows(&classes, range_us.clone(), WINDOW_US).collect();
        // A window is drawn at its end, so that no effect appears before its cause.
        let create_series = |name, select: fn(&LatencySummary) -> f64| {
            let points =
                windows.iter().map(|(period_us, summary)| (period_us.end, select(summary)));
            Series { name, points: points.collect() }
        };
        let maxima = range_us.step_by(BUCKET_US as usize).filter_map(|start_us| {
            let summary = self.timeline.summarize(&classes, start_us..start_us + BUCKET_US)?;
            Some((start_us + BUCKET_US, summary.max_ms))
        });
        Some(Panel {
            title: self.class_names[class].replace('_', " "),
            worst_p99_ms: windows.iter().map(|(_, summary)| summary.p99_ms).reduce(f64::max)?,
            series: [
                Series { name: "max", points: maxima.collect() },
                create_series("p50", |summary| summary.p50_ms),
                create_series("p99", |summary| summary.p99_ms),
            ],
        })
    }

    fn iter_markers(&self) -> impl Iterator<Item = &Marker> {
        self.markers.iter().filter(|marker| self.timeline.get_range_us().contains(&marker.time_us))
    }

    fn get_x(&self, time_us: u64) -> f64 {
        let Range { start, end } = self.timeline.get_range_us();
        LEFT + (RIGHT - LEFT) * (time_us.min(end) - start) as f64 / (end - start) as f64
    }

    fn draw_header(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        draw_text(formatter, "title", (LEFT, 36.0), "Call latency by intended send time")?;
        draw_text(formatter, "", (LEFT, 57.0), &self.subtitle)?;
        let entries = [("p50", "p50 over 1 s"), ("p99", "p99 over 1 s"), ("max", "max over 0.1 s")];
        for (index, (class, label)) in entries.into_iter().enumerate() {
            let x = RIGHT - 356.0 + index as f64 * 120.0;
            draw_line(formatter, class, [(x, 31.0), (x + 20.0, 31.0)])?;
            draw_text(formatter, "", (x + 26.0, 35.0), label)?;
        }
        Ok(())
    }

    /// The latency axis is logarithmic, from `10^decades.start` to `10^decades.end` ms.
    fn draw_panel(
        &self,
        formatter: &mut Formatter<'_>,
        panel: &Panel,
        bottom: f64,
        decades: &Range<i32>,
    ) -> fmt::Result {
        let top = bottom - PANEL_HEIGHT;
        let get_y = |latency_ms: f64| {
            let offset = (latency_ms.log10() - f64::from(decades.start)).max(0.0);
            bottom - PANEL_HEIGHT * offset / decades.len() as f64
        };
        let size = format!("width='{}' height='{PANEL_HEIGHT}'", RIGHT - LEFT);
        writeln!(formatter, "<rect x='{LEFT}' y='{top}' {size} fill='#f8fafc'/>")?;
        draw_text(formatter, "panel", (LEFT, top - 9.0), &panel.title)?;
        let worst = format!("worst p99 {:.1} ms", panel.worst_p99_ms);
        draw_text(formatter, "end", (RIGHT, top - 9.0), &worst)?;
        for exponent in decades.start..=decades.end {
            let latency_ms = 10f64.powi(exponent);
            let y = get_y(latency_ms);
            let label = if exponent < 3 {
                format!("{latency_ms} ms")
            } else {
                format!("{} s", latency_ms / 1e3)
            };
            draw_line(formatter, "grid", [(LEFT, y), (RIGHT, y)])?;
            draw_text(formatter, "end", (LEFT - 8.0, y + 4.0), &label)?;
        }
        for marker in self.iter_markers() {
            let x = self.get_x(marker.time_us);
            draw_line(formatter, "marker", [(x, top), (x, bottom)])?;
        }
        for Series { name, points } in &panel.series {
            let points = points
                .iter()
                .map(|&(time_us, latency_ms)| (self.get_x(time_us), get_y(latency_ms)));
            draw_line(formatter, name, points)?;
        }
        Ok(())
    }

    fn draw_time_axis(&self, formatter: &mut Formatter<'_>, y: f64) -> fmt::Result {
        let Range { start, end } = self.timeline.get_range_us();
        let duration_s = (end - start) / 1_000_000;
        let mut steps_s =
            (0..).flat_map(|exponent| [1, 2, 5].map(|step| step * 10u64.pow(exponent)));
        let step_s = steps_s.find(|step_s| duration_s / step_s <= 12).unwrap_or(1);
        for second in (0..=duration_s).step_by(step_s as usize) {
            let x = self.get_x(start + second * 1_000_000);
            draw_line(formatter, "max", [(x, y), (x, y + 5.0)])?;
            draw_text(formatter, "middle", (x, y + 19.0), &format!("{second} s"))?;
        }
        Ok(())
    }

    /// Draws a numbered badge for each marker above the panels, and their key from `key_top` down.
    fn draw_marker_labels(&self, formatter: &mut Formatter<'_>, key_top: f64) -> fmt::Result {
        let mut badge_x = 0.0;
        for (index, marker) in self.iter_markers().enumerate() {
            let (x, badge_y) = (self.get_x(marker.time_us), HEADER_HEIGHT - 14.0);
            // Badges of markers that are close in time are moved apart.
            badge_x = x.max(badge_x + 2.0 * BADGE_RADIUS + 2.0);
            let panel_top = HEADER_HEIGHT + PANEL_TITLE_HEIGHT;
            draw_line(
                formatter,
                "marker",
                [(badge_x, badge_y), (x, HEADER_HEIGHT + 8.0), (x, panel_top)],
            )?;
            draw_badge(formatter, (badge_x, badge_y), index + 1)?;

            let column_width = (RIGHT - LEFT) / MARKER_COLUMN_COUNT as f64;
            let x = LEFT + BADGE_RADIUS + (index % MARKER_COLUMN_COUNT) as f64 * column_width;
            let y = key_top + (index / MARKER_COLUMN_COUNT) as f64 * MARKER_ROW_HEIGHT;
            draw_badge(formatter, (x, y), index + 1)?;
            draw_text(formatter, "", (x + BADGE_RADIUS + 6.0, y + 4.0), &marker.label)?;
        }
        Ok(())
    }
}

/// The powers of ten that enclose every latency, and at least 1 to 10 ms.
fn find_decades(panels: &[Panel]) -> Range<i32> {
    let points = panels.iter().flat_map(|panel| &panel.series).flat_map(|series| &series.points);
    points.fold(0..1, |decades, (_, latency_ms)| {
        let exponent = latency_ms.log10().max(-1.0);
        decades.start.min(exponent.floor() as i32)..decades.end.max(exponent.ceil() as i32)
    })
}

fn draw_text(
    formatter: &mut Formatter<'_>,
    class: &str,
    (x, y): (f64, f64),
    text: &str,
) -> fmt::Result {
    let text = html_escape::encode_text(text);
    writeln!(formatter, "<text class='{class}' x='{x:.1}' y='{y:.1}'>{text}</text>")
}

fn draw_line(
    formatter: &mut Formatter<'_>,
    class: &str,
    points: impl IntoIterator<Item = (f64, f64)>,
) -> fmt::Result {
    write!(formatter, "<path class='{class}' d='M")?;
    points.into_iter().try_for_each(|(x, y)| write!(formatter, " {x:.1},{y:.1}"))?;
    writeln!(formatter, "'/>")
}

fn draw_badge(formatter: &mut Formatter<'_>, (x, y): (f64, f64), number: usize) -> fmt::Result {
    writeln!(formatter, "<circle cx='{x:.1}' cy='{y:.1}' r='{BADGE_RADIUS}'/>")?;
    draw_text(formatter, "badge", (x, y + 3.5), &number.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::timeline::tests::create_timeline;

    #[test]
    fn plot_has_a_panel_for_each_class_with_samples_and_escapes_labels() {
        let svg = Plot {
            subtitle: String::new(),
            timeline: &create_timeline(500, |due_us| if due_us < 5_000_000 { 0 } else { 40_000 }),
            class_names: &["hub_caller", "failed"],
            markers: &[Marker { time_us: 5_000_000, label: "<v2>".to_owned(), is_fault: false }],
        }
        .to_string();
        for expected in [">hub caller<", "worst p99 40.0 ms", "&lt;v2&gt;", ">100 ms<"] {
            assert!(svg.contains(expected), "expected={expected}");
        }
        for unexpected in ["failed", "NaN", "inf"] {
            assert!(!svg.contains(unexpected), "unexpected={unexpected}");
        }
    }
}
