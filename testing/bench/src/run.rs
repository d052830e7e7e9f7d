//! One run, from starting the servers to the report.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, process, thread};

use edkv_lab::{Cluster, Usage};
use indicatif::{ProgressBar, ProgressStyle};

use crate::cores::Reservation;
use crate::faults::Chain;
use crate::layout::Layout;
use crate::load::Load;
use crate::report::Stats;
use crate::servers::{Meter, Servers};
use crate::{Event, FloodReport, Options, Report, Target};

const SECOND: Duration = Duration::from_secs(1);

/// Time for the generators to connect before the first request is due.
const HEAD_START: Duration = Duration::from_millis(300);
/// The same for each of `--clients`.
const HEAD_START_PER_CLIENT: Duration = Duration::from_millis(2);

/// `feed.keep` with `--follow`: about ten seconds of a shard's changes at Kestrel's load.
pub(crate) const FEED_KEEP: u64 = 4 << 20;

/// Without a terminal, a line of progress is printed at this interval.
const SECONDS_PER_LOG_LINE: u32 = 10;

/// Sends the workload of `options` to `target`, showing progress on standard error.
pub fn run(options: &Options, target: Target) -> anyhow::Result<Report> {
    let progress = ProgressBar::new(options.workload.duration.into()).with_prefix(target.to_string());
    progress.set_style(ProgressStyle::with_template("{prefix} {bar:20} {pos}/{len} s  {msg}")?);
    progress.set_message("starting");
    // Answering a request costs the null server about as much as sending one costs a generator.
    let costs_like = options.clients.costs_like(options.driver_for(target));
    let null_server_threads = costs_like.generators_for(options.workload.steady_rate(), &options.workload);
    // The order matters: fix the servers' thread counts, then reserve the generators' cores, then start the servers on
    // the rest.
    let mut lab = options.setup.start.then(|| options.setup.lab_options(target, null_server_threads)).transpose()?;
    if let Some(lab) = lab.as_mut().filter(|_| options.clients.follow) {
        lab.feed.keep = FEED_KEEP;
    }
    let _nodes_cores = lab.as_mut().map(|lab| options.setup.reserve_cores(lab)).transpose()?;
    let reservation = options.clients.generators.filter(|_| options.clients.pin).map(Reservation::new).transpose()?;
    let servers = lab.map(|lab| Servers::start(lab, target, &options.setup)).transpose()?;
    let cluster = servers.as_ref().map(|servers| &servers.cluster);
    let layout = match &servers {
        Some(servers) => servers.layout_from(options.clients.zone.as_deref())?,
        None => Layout::discover(options.address_of(target)?, options.credentials.clone())?,
    };
    let steps = if cluster.is_some() { &options.setup.faults } else { &options.clients.expect_faults };
    let chain = (target == Target::Edkv).then(|| Chain::new(steps, &layout, cluster, options.workload.duration));
    let chain = chain.transpose()?.unwrap_or_default();
    let (measured, flood) = options.split_off_flood();
    let flood = flood.map(|flood| Load::new(&flood, target, layout.clone(), chain.clone(), &[])).transpose()?;
    let load =
        Load::new(&measured, target, layout, chain, reservation.as_ref().map_or(&[], |reserved| &reserved.cores))?;
    progress.set_message("writing every key once");
    flood.iter().chain([&load]).try_for_each(Load::preload)?;

    let report = measure(options, &load, flood.as_ref(), cluster, &progress)?;
    progress.finish_and_clear();
    if let Some(cluster) = cluster.filter(|_| !matches!(report.event, Some(Event::Kill | Event::Repair))) {
        if options.setup.faults.is_empty() { cluster.check_none_exited() } else { load.chain.finish(cluster) }?;
    }
    // A client that times out and reconnects would hide a node that never answers.
    if let Some(cluster) = cluster.filter(|_| target == Target::Edkv) {
        if report.event != Some(Event::Freeze) {
            flood.iter().chain([&load]).try_for_each(|load| load.abandoned.wait_for_answers())?;
        }
        cluster.wait_until_no_client_waits()?;
    }
    Ok(report)
}

/// Sends the load from other threads, and injects the event from one more, while this thread samples.
fn measure(
    options: &Options,
    load: &Arc<Load>,
    flood: Option<&Arc<Load>>,
    cluster: Option<&Cluster>,
    progress: &ProgressBar,
) -> anyhow::Result<Report> {
    progress.set_message("warming up");
    let head_start = HEAD_START + HEAD_START_PER_CLIENT * options.clients.count.unwrap_or(0).into();
    let wait = options.clients.begin_at.map_or(Ok(head_start), |begin_at| begin_at.time_left())?;
    let start = Instant::now() + wait;
    let began = start + options.workload.warm_up_time();
    let mut report = Report::new(options, load);
    let flood_ended = thread::scope(|scope| {
        let sending = scope.spawn(|| load.send(start));
        let flooding = flood.map(|flood| scope.spawn(move || flood.send(start).map(|()| began.elapsed())));
        let event = report.event.zip(cluster).map(|(event, cluster)| {
            let at = began + report.event_time();
            scope.spawn(move || {
                sleep_until(start);
                event.prepare(cluster);
                sleep_until(at);
                event.inject(cluster)
            })
        });
        let faults = cluster.map(|cluster| scope.spawn(move || load.chain.inject(cluster, began)));
        let steps = scope.spawn(|| load.chain.observe(load, began, options.workload.duration));
        watch(&mut report, load, cluster, began, progress);
        report.steps = steps.join().expect("the observer panicked");
        faults.map(|faults| faults.join().expect("a fault panicked")).transpose()?;
        if let Some(event) = event {
            let work = event.join().expect("the event panicked")?;
            report.event_work = work.map(|work| work.start - began..work.end - began);
        }
        sending.join().expect("the load panicked")?;
        flooding.map(|flooding| flooding.join().expect("the flood panicked")).transpose()
    })?;
    load.collect(&mut report.stats);
    progress.set_message("checking");
    load.check_searches(&mut report.stats);
    if let Some((flood, ended)) = flood.zip(flood_ended) {
        let mut stats = Stats::default();
        flood.collect(&mut stats);
        report.flood = Some(FloodReport::new(&mut report.stats, stats, options.workload.duration, ended));
    }
    report.longest_gaps = load.longest_gaps().collect();
    Ok(report)
}

/// Once a second until the end: samples the servers, collects the generators' results, and shows the progress.
fn watch(report: &mut Report, load: &Load, cluster: Option<&Cluster>, began: Instant, progress: &ProgressBar) {
    let (mut meter, duration) = (Meter::default(), report.workload.duration);
    sleep_until(began);
    let (cpu_before, stolen_before) = (own_cpu(), stolen_time());
    for second in 0..=duration {
        sleep_until(began + SECOND * second);
        report.usage.extend(cluster.map(|cluster| meter.sample(cluster, load.target, began)));
        load.collect(&mut report.stats);
        let Some(past) = second.checked_sub(1) else { continue };
        progress.set_position(second.into());
        progress.set_message(describe(&report.stats, past));
        if progress.is_hidden() && second % SECONDS_PER_LOG_LINE == 0 {
            eprintln!("{} {second}/{duration} s  {}", report.target, progress.message());
        }
    }
    report.bench_cores = (own_cpu() - cpu_before).div_duration_f64(began.elapsed());
    report.stolen_cores = stolen_time().saturating_sub(stolen_before).div_duration_f64(began.elapsed());
}

fn describe(stats: &Stats, second: u32) -> String {
    let latest = stats
        .series
        .values()
        .next()
        .into_iter()
        .flatten()
        .filter_map(|(op, seconds)| Some((op, seconds.get(&second)?)));
    let p99: String = latest.map(|(op, latencies)| format!("{} {}, ", op.name(), latencies.quantile(0.99))).collect();
    format!("p99 in ms: {p99}{} missed, {} wrong", stats.miss_reasons.values().sum::<u64>(), stats.wrong)
}

pub(crate) fn own_cpu() -> Duration {
    Usage::of(process::id()).unwrap_or_default().cpu
}

/// The `steal` column of `/proc/stat`, summed over all cores.
fn stolen_time() -> Duration {
    let accounts = fs::read_to_string("/proc/stat").unwrap_or_default();
    let ticks: u64 = accounts.split_whitespace().nth(8).and_then(|ticks| ticks.parse().ok()).unwrap_or_default();
    Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second())
}

pub(crate) fn sleep_until(time: Instant) {
    thread::sleep(time.saturating_duration_since(Instant::now()));
}
