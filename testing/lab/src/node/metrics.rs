//! Parsing numbers from Prometheus's text format.

/// A node's response to `/metrics`.
pub struct Metrics(pub(super) String);

impl Metrics {
    /// The value of a series, such as `edkv_shard_cuts_total{shard="0"}`. A name alone gives the sum over all its labels.
    pub fn get(&self, wanted: &str) -> Option<f64> {
        let samples = self.0.lines().filter_map(|line| line.rsplit_once(' '));
        let matching = samples.filter(|(series, _)| *series == wanted || series.split('{').next() == Some(wanted));
        matching.filter_map(|(_, value)| value.parse().ok()).reduce(|sum, value| sum + value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_sums_its_series_and_no_others() {
        let metrics = Metrics("# TYPE cuts counter\ncuts{shard=\"0\"} 1\ncuts{shard=\"1\"} 2\ncuts_seen 4\n".into());
        let found = ["cuts", r#"cuts{shard="1"}"#, "cuts_seen", "cut"].map(|wanted| metrics.get(wanted));
        assert_eq!(found, [Some(3.0), Some(2.0), Some(4.0), None]);
    }
}
