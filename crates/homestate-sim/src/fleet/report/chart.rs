//! Line charts over the run's time axis, as inline SVG with the faults shaded.

use std::fmt::Write as _;

use super::text::format_number;
use crate::fleet::{results::FaultRecord, workload::format_name};

const WIDTH: f64 = 880.0;
const HEIGHT: f64 = 220.0;
const MARGIN: f64 = 50.0;
const COLORS: [&str; 6] = ["#2563eb", "#d97706", "#dc2626", "#059669", "#7c3aed", "#64748b"];

pub struct Series {
    pub name: String,
    /// Pairs of a time and a value. An infinite value is drawn at the top.
    pub points: Vec<[f64; 2]>,
}

pub struct Chart<'a> {
    pub series: Vec<Series>,
    pub is_logarithmic: bool,
    pub duration_s: f64,
    pub faults: &'a [FaultRecord],
}

impl Chart<'_> {
    pub fn render_svg(&self) -> String {
        let values = self.series.iter().flat_map(|series| &series.points).map(|point| point[1]);
        let maximum = values.filter(|value| value.is_finite()).fold(1.0, f64::max);
        let ticks: Vec<f64> = if self.is_logarithmic {
            (-1..=maximum.log10().ceil() as i32).map(|exponent| 10f64.powi(exponent)).collect()
        } else {
            (0..=4).map(|index| maximum.ceil() * f64::from(index) / 4.0).collect()
        };
        let (low, high) = (ticks[0], ticks[ticks.len() - 1]);
        let scale =
            |value: f64| if self.is_logarithmic { value.clamp(low, high).log10() } else { value.clamp(low, high) };
        let get_x = |time_s: f64| MARGIN + WIDTH * (time_s / self.duration_s).clamp(0.0, 1.0);
        let get_y = |value: f64| 20.0 + HEIGHT * (scale(high) - scale(value)) / (scale(high) - scale(low));

        let mut svg = format!(r#"<svg viewBox="0 0 {} {}" role="img">"#, WIDTH + 2.0 * MARGIN, HEIGHT + 60.0);
        for fault in self.faults {
            let (x, name) = (get_x(fault.start_s), format_name(&fault.kind));
            let width = (get_x(fault.end_s) - x).max(1.0);
            let _ = write!(svg, r#"<rect class="fault" x="{x:.1}" y="20" width="{width:.1}" height="{HEIGHT}"/>"#);
            let _ = write!(svg, r#"<text x="{x:.1}" y="14">{name} {:?}</text>"#, fault.servers);
        }
        for &tick in &ticks {
            let y = get_y(tick);
            let _ = write!(svg, r#"<path class="grid" d="M{MARGIN} {y:.1}h{WIDTH}"/>"#);
            let _ = write!(
                svg,
                r#"<text x="{}" y="{:.1}" text-anchor="end">{}</text>"#,
                MARGIN - 6.0,
                y + 4.0,
                format_number(tick)
            );
        }
        for time_s in (0..=10).map(|index| self.duration_s * f64::from(index) / 10.0) {
            let _ = write!(
                svg,
                r#"<text x="{:.1}" y="{}" text-anchor="middle">{time_s:.0} s</text>"#,
                get_x(time_s),
                HEIGHT + 36.0
            );
        }
        for (index, (series, color)) in self.series.iter().zip(COLORS.iter().cycle()).enumerate() {
            let points: Vec<String> = series
                .points
                .iter()
                .map(|&[time_s, value]| format!("{:.1},{:.1}", get_x(time_s), get_y(value)))
                .collect();
            let _ = write!(svg, r#"<polyline stroke="{color}" points="{}"/>"#, points.join(" "));
            let _ = write!(
                svg,
                r#"<text x="{}" y="{}" style="fill:{color}">■ {}</text>"#,
                MARGIN + 80.0 * index as f64,
                HEIGHT + 56.0,
                series.name
            );
        }
        svg + "</svg>"
    }
}
