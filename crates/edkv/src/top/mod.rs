//! `edkv top`: a live view of the cluster. Polls the nodes, computes [`figures`] from the last two polls, and draws
//! them in a [`view`], with the [`hottest`] keys. Without a terminal it prints only those, once.

mod figures;
mod hottest;
mod view;

use std::io::{self, IsTerminal};
use std::process::ExitCode;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use edkv_client::Client;
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};

use self::figures::Figures;
use self::hottest::Hottest;
use self::view::View;
use crate::cluster_status::ClusterStatus;
use crate::remote::{Exit, Remote, Report};

/// The longest time between redraws.
const FRAME: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// How often to poll the nodes
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = edkv_cluster::parse_duration)]
    every: Duration,
    /// How many of the hottest keys, slots and clients to show
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = clap::value_parser!(u8).range(1..=100))]
    count: u8,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    if args.remote.json || !io::stdout().is_terminal() {
        return args.remote.observe(async |client| Ok(report(&client, &args).await));
    }
    args.remote.observe(async |client| {
        // The screen has its own thread, so that key presses are handled while a node is slow to answer.
        let (publisher, updates) = mpsc::sync_channel(1);
        let screen = tokio::task::spawn_blocking(move || ratatui::run(|terminal| show(terminal, &updates)));
        let shown = tokio::select! {
            shown = screen => shown.unwrap_or_else(|panic| Err(panic.into())),
            never = watch(&client, &args, &publisher) => never,
        };
        shown.context("cannot draw the screen")?;
        Ok(Report { exit: Exit::Done, text: Vec::new(), advice: String::new(), json: serde_json::Value::Null })
    })
}

async fn report(client: &Client, args: &Args) -> Report {
    let nodes = client.nodes();
    let hottest = Hottest::take(client, &nodes, args.count.into(), args.remote.timeout).await;
    let json = serde_json::to_value(&hottest).expect("it is plain data");
    Report::of_survey(hottest.text().into_bytes(), json, nodes.len(), &hottest.unanswered)
}

async fn watch(client: &Client, args: &Args, publisher: &mpsc::SyncSender<Figures>) -> io::Result<()> {
    let mut last: Option<(Instant, ClusterStatus)> = None;
    let mut nodes = client.nodes();
    loop {
        let (began, asked, timeout) = (Instant::now(), nodes.clone(), args.remote.timeout);
        let hottest = Hottest::take(client, &asked, args.count.into(), timeout);
        let (cluster_status, hottest) = tokio::join!(ClusterStatus::follow(client, &mut nodes, timeout), hottest);
        let earlier = last.as_ref().map(|(then, cluster_status)| (began - *then, cluster_status));
        // If the screen has not taken the previous figures yet, drop these.
        let _ = publisher.try_send(Figures { hottest, ..Figures::between(earlier, &cluster_status) });
        last = Some((began, cluster_status));
        tokio::time::sleep(args.every.saturating_sub(began.elapsed())).await;
    }
}

fn show(terminal: &mut DefaultTerminal, updates: &mpsc::Receiver<Figures>) -> io::Result<()> {
    let mut view = View::default();
    loop {
        updates.try_iter().for_each(|figures| view.update(figures));
        terminal.draw(|frame| view.draw(frame))?;
        if let Some(Event::Key(key)) = event::poll(FRAME)?.then(event::read).transpose()? {
            match key.code {
                KeyCode::Char('c') if key.modifiers == KeyModifiers::CONTROL => return Ok(()),
                KeyCode::Char('q') | KeyCode::Esc => return Ok(()),
                code => view.press(code),
            }
        }
    }
}
