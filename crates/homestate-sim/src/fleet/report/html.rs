//! `report.html`: one page with no scripts and no external resources.

use std::collections::BTreeMap;

use super::{
    Report,
    chart::{Chart, Series},
    list_pass_fields,
    statistics::{get_percentile, sort_values},
    text::{Table, format_number},
};
use crate::fleet::{
    measure::Sample,
    results::RunResult,
    usage::{Source, Usage},
    workload::{Metric, Workload, format_name},
};

const BUCKET_COUNT: f64 = 100.0;
const STYLE: &str = "body{font:15px system-ui,sans-serif;max-width:980px;margin:2em auto;padding:0 1em;color:#0f172a}\
table{border-collapse:collapse;margin:1em 0}td,th{padding:3px 14px 3px 0;text-align:right;border-bottom:1px solid #e2e8f0}\
td:first-child,th:first-child{text-align:left}svg text{font-size:12px;fill:#475569}polyline{fill:none;stroke-width:1.5}\
.grid{stroke:#e2e8f0}.fault{fill:#dc2626;opacity:.12}";

fn escape_html(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}

fn render_table(table: &Table) -> String {
    let render_row = |(index, row): (usize, &Vec<String>)| {
        let tag = if index == 0 { "th" } else { "td" };
        format!(
            "<tr>{}</tr>",
            row.iter().map(|cell| format!("<{tag}>{}</{tag}>", escape_html(cell))).collect::<String>()
        )
    };
    format!("<table>{}</table>", table.iter().enumerate().map(render_row).collect::<String>())
}

fn build_latency_series(samples: &[Sample], metric: Metric, bucket_s: f64) -> Vec<Series> {
    let mut buckets = BTreeMap::<u64, Vec<f64>>::new();
    for sample in samples.iter().filter(|sample| sample.metric == metric) {
        buckets.entry((sample.start_s / bucket_s) as u64).or_default().push(sample.get_value());
    }
    let buckets: Vec<_> =
        buckets.into_iter().map(|(index, values)| ((index as f64 + 0.5) * bucket_s, sort_values(values))).collect();
    let build_series = |(name, percent): (&str, f64)| Series {
        name: name.to_owned(),
        points: buckets
            .iter()
            .filter_map(|(time_s, values)| Some([*time_s, get_percentile(values, percent)?]))
            .collect(),
    };
    [("p50", 50.0), ("p99", 99.0), ("max", 100.0)].map(build_series).into()
}

fn build_cpu_series(usage: &Usage, duration_s: f64) -> Option<Series> {
    let Source::Server(index) = usage.source else { return None };
    let get_core_count = |end_s: f64| [end_s, usage.compute_cpu_s([end_s - 1.0, end_s])];
    let points = (1..=duration_s as u32).map(|second| get_core_count(second.into())).collect();
    Some(Series { name: format!("server {index}"), points })
}

pub fn render_page(workload: &Workload, report: &Report, result: &RunResult) -> String {
    let name = escape_html(&workload.name);
    let mut page = format!(
        "<!doctype html><html lang=en><meta charset=utf-8><title>{name}</title><style>{STYLE}</style>\
         <h1>{name}: {}</h1><p>{}</p><p>{} households, {} devices. Server CPU {:.2} s. Load generator lag p99 {:.2} ms.</p>",
        if report.passed { "pass" } else { "fail" },
        escape_html(&workload.description),
        report.household_count,
        report.device_count,
        report.server_cpu_s,
        report.load_generator_lag_p99_ms,
    );
    for (label, messages) in report.list_messages() {
        page.extend(messages.iter().map(|message| format!("<p><b>{label}:</b> {}</p>", escape_html(message))));
    }
    let mut limits = vec![["pass field", "measured", "limit"].map(String::from).to_vec()];
    for ((field, measured), (_, limit)) in
        list_pass_fields(&report.pass).into_iter().zip(list_pass_fields(&workload.pass))
    {
        limits.push(vec![field.to_owned(), format_number(measured), format_number(limit)]);
    }
    page += &(render_table(&report.build_criteria_table()) + &render_table(&limits));

    let duration_s = workload.run.measured_duration_s.max(1.0);
    let render_chart = |title: &str, series, is_logarithmic| {
        format!("<h2>{title}</h2>{}", Chart { series, is_logarithmic, duration_s, faults: &report.faults }.render_svg())
    };
    for metric in report.metrics.iter().map(|summary| summary.metric).filter(|metric| metric.is_latency()) {
        let series = build_latency_series(&result.samples, metric, duration_s / BUCKET_COUNT);
        page += &render_chart(&format!("{} by start time", format_name(&metric)), series, true);
    }
    let cpu_series = result.usages.iter().filter_map(|usage| build_cpu_series(usage, duration_s));
    page += &render_chart("Server CPU, in cores", cpu_series.collect(), false);
    page.extend(report.breakdown.iter().map(|(title, table)| format!("<h2>{title}</h2>{}", render_table(table))));

    let mut counts = vec![["operation", "count"].map(String::from).to_vec()];
    counts.extend(report.counts.iter().map(|(name, count)| vec![name.clone(), count.to_string()]));
    page += &render_table(&report.build_waves_table());
    page + "<h2>All samples</h2>" + &render_table(&report.build_metrics_table()) + &render_table(&counts)
}
