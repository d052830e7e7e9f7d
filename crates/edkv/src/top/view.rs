//! The screen: a summary, a chart of the write rate, one of several tables, and any problems.

use std::collections::VecDeque;

use indicatif::{HumanBytes, HumanCount};
use ratatui::Frame;
use ratatui::crossterm::event::KeyCode;
use ratatui::layout::Constraint::{Fill, Length};
use ratatui::layout::{Layout, Rect};
use ratatui::style::{Color, Stylize};
use ratatui::text::Line;
use ratatui::widgets::{Block, Borders, Paragraph, Row, Sparkline, Table, Wrap};

use super::figures::{Figures, NodeFigures, ShardFigures};
use super::hottest::List;

/// How many samples the chart keeps: more than any terminal is wide.
const MAX_SAMPLES: usize = 512;
const MAX_PROBLEM_LINES: usize = 6;
const PAGE: usize = 20;

const SHARD_COLUMNS: [(&str, u16); 10] = [
    ("SHARD", 5),
    ("LEADER", 9),
    ("WRITES/S", 8),
    ("WINDOW", 10),
    ("AGE", 6),
    ("LIMIT", 7),
    ("HELD/S", 6),
    ("LAG", 9),
    ("CUTS", 4),
    ("KEYS", 7),
];
const NODE_COLUMNS: [(&str, u16); 10] = [
    ("NODE", 6),
    ("ZONE", 5),
    ("STATE", 9),
    ("LEADS", 7),
    ("CMDS/S", 9),
    ("SYNCS/S", 8),
    ("SYNC", 8),
    ("FLUSH", 8),
    ("LOG", 10),
    ("MEMORY", 10),
];

/// The tables and their names, in the order in which Tab shows them.
const TABLES: [(Shown, &str); 5] = [
    (Shown::Shards, "shards"),
    (Shown::Nodes, "nodes"),
    (Shown::Hottest(List::Keys), "hot keys"),
    (Shown::Hottest(List::Slots), "hot slots"),
    (Shown::Hottest(List::Clients), "hot clients"),
];

#[derive(Clone, Copy)]
enum Shown {
    Shards,
    Nodes,
    Hottest(List),
}

#[derive(Default)]
pub(super) struct View {
    figures: Figures,
    /// Writes a second, the latest first.
    samples: VecDeque<u64>,
    /// A position in [`TABLES`].
    table: usize,
    first_row: usize,
}

impl View {
    pub(super) fn update(&mut self, mut figures: Figures) {
        figures.shards.sort_by_key(ShardFigures::sort_key);
        figures.nodes.sort_by_key(|node| node.is_ready);
        self.samples.push_front(figures.writes() as u64);
        self.samples.truncate(MAX_SAMPLES);
        self.figures = figures;
    }

    pub(super) fn press(&mut self, key: KeyCode) {
        let rows = match TABLES[self.table].0 {
            Shown::Shards => self.figures.shards.len(),
            Shown::Nodes => self.figures.nodes.len(),
            Shown::Hottest(list) => self.figures.hottest.rows(list).len(),
        };
        let first_row = match key {
            KeyCode::Down | KeyCode::Char('j') => self.first_row + 1,
            KeyCode::Up | KeyCode::Char('k') => self.first_row.saturating_sub(1),
            KeyCode::PageDown => self.first_row + PAGE,
            KeyCode::PageUp => self.first_row.saturating_sub(PAGE),
            KeyCode::Home | KeyCode::Tab => 0,
            _ => self.first_row,
        };
        self.first_row = first_row.min(rows.saturating_sub(1));
        self.table = (self.table + usize::from(key == KeyCode::Tab)) % TABLES.len();
    }

    pub(super) fn draw(&self, frame: &mut Frame) {
        let width = usize::from(frame.area().width).max(1);
        let problem_lines: usize = self.figures.problems.iter().map(|problem| problem.len() / width + 1).sum();
        let heights = [Length(2), Length(3), Fill(1), Length(problem_lines.min(MAX_PROBLEM_LINES) as u16), Length(1)];
        let [summary, chart, table, problems, help] = Layout::vertical(heights).areas(frame.area());

        frame.render_widget(Paragraph::new(self.summary()), summary);
        let samples = self.samples.iter().take(width).rev();
        frame.render_widget(Sparkline::default().data(samples).cyan(), chart);
        let Figures { shards, nodes, hottest, .. } = &self.figures;
        match TABLES[self.table].0 {
            Shown::Shards => self.draw_table(frame, table, &SHARD_COLUMNS, shards.iter().map(shard_row)),
            Shown::Nodes => {
                let commands = hottest.commands_by_node();
                let rows = nodes.iter().map(|node| node_row(node, commands.get(node.id.as_str()).copied()));
                self.draw_table(frame, table, &NODE_COLUMNS, rows);
            }
            Shown::Hottest(list) => {
                self.draw_table(frame, table, &list.columns(), hottest.rows(list).into_iter().map(Row::new))
            }
        }
        frame.render_widget(Paragraph::new(self.figures.problems.join("\n")).wrap(Wrap::default()).yellow(), problems);
        let (_, other) = TABLES[(self.table + 1) % TABLES.len()];
        frame.render_widget(format!("Tab {other}   ↑↓ scroll   q quit   (trouble comes first)").dim(), help);
    }

    fn summary(&self) -> Vec<Line<'_>> {
        let Figures { cluster, shards, nodes, .. } = &self.figures;
        let serving = shards.iter().filter(|shard| shard.leader.is_some()).count();
        let away = shards.iter().filter(|shard| shard.state.is_away_from_home()).count();
        let ready = nodes.iter().filter(|node| node.is_ready).count();
        let health = format!(
            "{serving} of {} shards serve, {away} away from home; {ready} of {} nodes are ready",
            shards.len(),
            nodes.len()
        );
        let colour = colour_for(serving < shards.len(), ready < nodes.len() || away > 0);
        let (writes, syncs) = (count(self.figures.writes()), self.figures.syncs());
        vec![
            Line::from_iter([format!("{cluster}  ").bold(), health.fg(colour)]),
            format!(
                "{writes} writes/s, {} syncs/s waiting {:.1} ms on average",
                count(syncs.per_second),
                syncs.mean_ms
            )
            .into(),
        ]
    }

    fn draw_table<'a>(
        &self,
        frame: &mut Frame,
        area: Rect,
        columns: &[(&str, u16)],
        rows: impl Iterator<Item = Row<'a>>,
    ) {
        let widths = columns.iter().map(|&(_, width)| Fill(width));
        let header = Row::new(columns.iter().map(|&(name, _)| name)).bold();
        let table = Table::new(rows.skip(self.first_row).take(area.height.into()), widths).header(header);
        frame.render_widget(table.block(Block::new().borders(Borders::TOP | Borders::BOTTOM)), area);
    }
}

fn shard_row(shard: &ShardFigures) -> Row<'static> {
    let (number, state) = (shard.shard.to_string(), &shard.state);
    let Some(leader) = &shard.leader else { return Row::new([number, "none".to_owned()]).red() };
    let bars = (state.window_percent.min(100) as usize + 10) / 20;
    let cells = [
        number,
        if state.is_home { leader.clone() } else { format!("{leader} (away)") },
        count(shard.writes),
        format!("{:·<5}{:>4}%", "■".repeat(bars), state.window_percent),
        format!("{} ms", state.window_age_ms),
        if state.flow_limit_bytes > 0 { format!("{} KiB", state.flow_limit_bytes >> 10) } else { "none".to_owned() },
        count(shard.backpressure + shard.throttled),
        shard.slowest_follower().map(|(id, lag)| format!("{} {id}", HumanCount(lag))).unwrap_or_default(),
        state.cuts.to_string(),
        if state.hides_keys { "hidden".to_owned() } else { HumanCount(state.keys).to_string() },
    ];
    Row::new(cells).fg(colour_for(shard.backpressure > 0.0, !state.is_home || state.window_percent >= 50))
}

fn node_row(node: &NodeFigures, commands: Option<f64>) -> Row<'static> {
    let mut cells = vec![node.id.clone(), node.zone.clone(), node.state.to_owned()];
    let is_down = node.status.node.is_empty();
    if !is_down {
        cells.extend([
            format!("{}/{}", node.leads, node.status.replicas.len()),
            commands.map(count).unwrap_or_default(),
            count(node.syncs.per_second),
            format!("{:.1} ms", node.syncs.mean_ms),
            format!("{:.1} ms", node.flushes.mean_ms),
            HumanBytes(node.status.log_bytes).to_string(),
            HumanBytes(node.status.memory_bytes).to_string(),
        ]);
    }
    Row::new(cells).fg(colour_for(is_down, !node.is_ready))
}

fn colour_for(is_bad: bool, is_worrying: bool) -> Color {
    match (is_bad, is_worrying) {
        (true, _) => Color::Red,
        (_, true) => Color::Yellow,
        _ => Color::Reset,
    }
}

fn count(rate: f64) -> String {
    HumanCount(rate.round() as u64).to_string()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use edkv_client::NodeInfo;
    use edkv_wire::status::{NodeStatus, ReplicaStatus, Role, Timings};
    use ratatui::Terminal;
    use ratatui::backend::TestBackend;

    use super::*;
    use crate::cluster_status::{ClusterStatus, Node};

    /// Node b0 serves shard 0 instead of a0, which is down. No node serves shard 1.
    fn cluster_status(seconds: u64) -> ClusterStatus {
        let replica = ReplicaStatus {
            role: Role::Leader,
            serving: true,
            commit_index: 1500 * seconds,
            window_percent: 40,
            lags: [("a0".to_owned(), 77), ("c0".to_owned(), 3)].into(),
            ..ReplicaStatus::default()
        };
        let syncs = Timings { count: 30 * seconds, micros: 30 * 7000 * seconds };
        let status = NodeStatus {
            node: "b0".into(),
            cluster_id: Some("1".into()),
            ready: true,
            syncs,
            replicas: vec![replica],
            ..Default::default()
        };
        let node = |id: &str, status| Node {
            answers_at: None,
            impostor: None,
            info: NodeInfo { id: id.into(), zone: id[..1].into(), address: String::new(), replica: None },
            status,
            error: None,
        };
        ClusterStatus::of(vec![node("b0", Some(status)), node("a0", None)], 2, None)
    }

    fn screen(view: &View, width: u16, height: u16) -> Vec<String> {
        let mut terminal = Terminal::new(TestBackend::new(width, height)).unwrap();
        let cells = terminal.draw(|frame| view.draw(frame)).unwrap().buffer.content.chunks(width.into());
        let lines = cells.map(|line| line.iter().map(|cell| cell.symbol()).collect::<String>());
        lines.map(|line| line.split_whitespace().collect::<Vec<_>>().join(" ")).collect()
    }

    #[test]
    fn it_shows_rates_with_trouble_first() {
        let mut view = View::default();
        view.update(Figures::between(Some((Duration::from_secs(2), &cluster_status(5))), &cluster_status(7)));
        let lines = screen(&view, 80, 24);
        assert_eq!(lines[0], "1 of 2 shards serve, 1 away from home; 1 of 2 nodes are ready");
        assert_eq!(lines[1], "1,500 writes/s, 30 syncs/s waiting 7.0 ms on average");
        assert_eq!(lines[7..9], ["1 none", "0 b0 (away) 1,500 ■■··· 40% 0 ms none 0 77 a0 0 0"]);

        view.press(KeyCode::Tab);
        assert_eq!(screen(&view, 80, 24)[7..9], ["a0 a down", "b0 b ready 1/1 30 7.0 ms 0.0 ms 0 B 0 B"]);
        assert_eq!(screen(&view, 1, 1).len(), 1);

        view.update(Figures { hottest: crate::top::hottest::tests::after_a_handover(), ..Figures::default() });
        view.press(KeyCode::Tab);
        assert_eq!(
            screen(&view, 80, 24)[6..8],
            ["COMMANDS/S BYTES/S NODE SHARD SLOT KEY", "2,000 2.00 KiB b0 0 0 moved"]
        );
    }
}
