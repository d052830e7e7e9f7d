//! Real monitoring tools show true figures: `redis-cli --stat`, Redis's exporter, and Prometheus with our dashboard.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, Connection, Options, PATIENCE, wait_for};
use serde_json::Value;

use crate::libraries::redis_tools::{run, tool};
use crate::monitoring::info::{call, errors_of_the_start, figures, pipeline};
use crate::monitoring::metrics::MONITORING;
use crate::support::{Process, Router, led_by_a0, single, small, start, wait_until};
use crate::tools::dev::Site;

const MIB: f64 = (1 << 20) as f64;

fn spawn(command: &mut Command) -> Result<Process> {
    Ok(Process(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().with_context(|| format!("{command:?}"))?))
}

fn curl(url: &str, parameter: &str) -> Result<String> {
    run(Command::new("curl").args([
        "--silent",
        "--fail-with-body",
        "--noproxy",
        "*",
        "--get",
        "--data-urlencode",
        parameter,
        url,
    ]))
}

/// Leaves 20 keys of 1 MiB, of which 5 expire, after 30 hits, 7 misses and 3 errors. Returns 4 open connections.
fn known_load(cluster: &Cluster) -> Result<Vec<Connection>> {
    let mut clients = (0..4).map(|_| cluster.node("a0").connect()).collect::<Result<Vec<_>>>()?;
    for number in 0..20 {
        let expiry = if number < 5 { " EX 900" } else { "" };
        call(&mut clients[number % 4], &format!("ED.SET k{number} {}{expiry} DURABLE", "x".repeat(1 << 20)))?;
    }
    pipeline(&mut clients[0], &[vec!["STRLEN k1"; 30], vec!["GET none"; 7], vec!["INCR k1"; 3]].concat())?;
    Ok(clients)
}

#[test]
#[ignore = "cargo xtask compat"]
fn redis_cli_stat_shows_keys_memory_clients_and_requests() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let mut clients = known_load(&cluster)?;
    let before = figures(&mut clients[0])?;

    // `stdbuf`, because redis-cli does not flush its lines into a pipe.
    let cli = tool("redis-cli", &cluster);
    let mut command = Command::new("stdbuf");
    command.arg("-oL").arg(cli.get_program()).args(cli.get_args()).args(["--stat", "-i", "0.05"]);
    let mut stat = Process(command.stdout(Stdio::piped()).spawn()?);
    let mut lines = BufReader::new(stat.0.stdout.take().context("it was asked for")?).lines();
    let line = lines.nth(3).context("redis-cli ended")??;

    let [keys, memory, clients, blocked, requests, more, connections] = line.split_whitespace().collect::<Vec<_>>()[..]
    else {
        panic!("{line}")
    };
    assert_eq!([keys, clients, blocked, more], ["20", "5", "0", "(+1)"], "{line}");
    assert!((20.0..200.0).contains(&memory.trim_end_matches('M').parse::<f64>()?), "{line}");
    // Since `before`: that INFO itself, and redis-cli's first.
    assert_eq!(requests.parse::<f64>()?, before["total_commands_processed"] + 2.0, "{line}");
    assert_eq!(connections.parse::<f64>()?, before["total_connections_received"] + 1.0, "{line}");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_redis_exporter_shows_clients_commands_hits_and_memory() -> Result<()> {
    let (cluster, site) = (start(Options { secure: true, max_memory: Some(1 << 30), ..led_by_a0() })?, Site::new()?);
    let (node, secrets) = (cluster.node("a0"), cluster.secrets().expect("it is secure"));
    let all_errors = f64::from(errors_of_the_start(node)? + 3);
    let mut clients = known_load(&cluster)?;
    let mut command = Command::new("prometheus-redis-exporter");
    command.env("REDIS_PASSWORD", std::fs::read_to_string(&secrets.password_file)?.trim());
    command.arg(format!("-redis.addr=rediss://{}", node.addresses().client)).arg("-export-client-list");
    command.arg("-tls-ca-cert-file").arg(secrets.authority.certificate());
    let _exporter = spawn(command.arg(format!("-web.listen-address=127.0.0.1:{}", site.port)))?;
    let page = wait_for("the exporter", || curl(&format!("http://127.0.0.1:{}/metrics", site.port), "unused="))?;

    let get = |series: &str| -> Result<f64> {
        let value = page.lines().find_map(|line| line.strip_prefix("redis_")?.strip_prefix(series)?.strip_prefix(' '));
        Ok(value.with_context(|| format!("no {series} in {page}"))?.parse()?)
    };
    for (series, expected) in [
        ("up", 1.0),
        (r#"exporter_last_scrape_error{err=""}"#, 0.0),
        ("connected_clients", 5.0),
        (r#"commands_total{cmd="ed.set"}"#, 20.0),
        (r#"commands_total{cmd="strlen"}"#, 30.0),
        (r#"commands_failed_calls_total{cmd="incr"}"#, 3.0),
        (r#"errors_total{err="ERR"}"#, 3.0),
        ("keyspace_hits_total", 30.0),
        ("keyspace_misses_total", 7.0),
        (r#"db_keys{db="db0"}"#, 20.0),
        (r#"db_keys_expiring{db="db0"}"#, 5.0),
        ("memory_max_bytes", 1024.0 * MIB),
        ("cluster_slots_assigned", 16384.0),
    ] {
        assert_eq!(get(series)?, expected, "{series}");
    }
    for (series, range) in [
        ("memory_used_dataset_bytes", 20.0 * MIB..25.0 * MIB),
        ("memory_used_bytes", 20.0 * MIB..200.0 * MIB),
        ("memory_used_rss_bytes", 20.0 * MIB..1.01 * node.peak_memory()? as f64),
        ("net_input_bytes_total", 20.0 * MIB..21.0 * MIB),
        (r#"commands_duration_seconds_total{cmd="ed.set"}"#, 1e-4..60.0),
        ("cpu_user_seconds_total", 0.01..600.0),
        ("slowlog_length", 0.0..128.0),
    ] {
        assert!(range.contains(&get(series)?), "{series} is {}", get(series)?);
    }
    assert!(page.lines().filter(|line| line.starts_with("redis_connected_clients_details{")).count() > 1);
    assert_eq!(
        figures(&mut clients[0])?["total_error_replies"],
        all_errors,
        "the exporter's own commands must succeed"
    );
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn hits_and_misses_are_counted_as_redis_counts_them() -> Result<()> {
    let (cluster, site) = (start(single())?, Site::new()?);
    let mut command = Command::new("redis-server");
    let _redis = spawn(command.args(["--bind", "127.0.0.1", "--save", "", "--port", &site.port.to_string()]))?;
    let redis = wait_for("Redis", || Connection::open(([127, 0, 0, 1], site.port).into(), PATIENCE))?;
    let mut servers = [redis, cluster.node("a0").connect()?];
    let earlier_errors = f64::from(errors_of_the_start(cluster.node("a0"))?);

    let writes =
        "SET {k}s 1, INCR {k}s, APPEND {k}s 1, HSET {k}h f v, ZADD {k}z 1 m, GEOADD {k}g 1 1 m, EXPIRE {k}s 900";
    let reads = "GET _s, MGET _s _s, STRLEN _s, GETRANGE _s 0 1, EXISTS _s _h, TYPE _s, TTL _s, HGET _h f, HMGET _h f g, \
                 HGETALL _h, HLEN _h, HEXISTS _h f, HKEYS _h, HSCAN _h 0, HRANDFIELD _h, ZSCORE _z m, ZRANGE _z 0 -1, \
                 ZCARD _z, ZRANK _z m, ZCOUNT _z 0 1, ZSCAN _z 0, ZUNION 2 _z _g, GEOPOS _g m m, GEODIST _g m m, \
                 GEOSEARCH _g FROMMEMBER m BYRADIUS 1 km";
    let requests = [writes, &reads.replace('_', "{k}"), &reads.replace('_', "{k}missing")].join(", ");
    for request in requests.split(", ") {
        let [theirs, ours] = servers.each_mut().map(|server| -> Result<[f64; 3]> {
            call(server, request)?;
            let figures = figures(server)?;
            Ok(["keyspace_hits", "keyspace_misses", "total_error_replies"].map(|name| figures[name]))
        });
        let [hits, misses, errors] = ours?;
        assert_eq!([hits, misses, errors - earlier_errors], theirs?, "after {request}");
    }
    Ok(())
}

/// The dashboard's queries, with its variables filled in as Grafana would.
fn dashboard_queries() -> Result<Vec<String>> {
    let dashboard: Value = serde_json::from_str(&std::fs::read_to_string(format!("{MONITORING}/dashboard.json"))?)?;
    let items = |value: &Value| value.as_array().cloned().unwrap_or_default();
    let panels = items(&dashboard["panels"]).into_iter().flat_map(|panel| items(&panel["targets"]));
    let of_panels = panels.map(|target| target["expr"].as_str().unwrap_or_default().to_owned());
    let of_variables = items(&dashboard["templating"]["list"]).into_iter().filter_map(|variable| {
        let query = variable["query"].as_str()?.strip_prefix("label_values(")?.strip_suffix(')')?;
        query.rsplit_once(", ").map(|(series, label)| format!(r#"count({series} and {{{label}!=""}})"#))
    });
    let variables = [("$job", "edkv"), ("$node", ".*"), ("$__rate_interval", "1m"), ("$__range", "1h")];
    let fill_in = |query| variables.iter().fold(query, |query: String, (name, value)| query.replace(name, value));
    Ok(of_panels.chain(of_variables).map(fill_in).collect())
}

#[test]
#[ignore = "cargo xtask compat"]
fn every_query_of_the_dashboard_returns_data_from_prometheus() -> Result<()> {
    let (cluster, site) = (start(edkv_lab::Options { secure: true, ..small() })?, Site::new()?);
    let targets: Vec<_> = cluster.nodes().iter().map(|node| node.addresses().http.to_string()).collect();
    let job = format!("{{job_name: edkv, scrape_interval: 1s, static_configs: [{{targets: {targets:?}}}]}}");
    std::fs::write(site.dir.path().join("prometheus.yml"), format!("scrape_configs: [{job}]"))?;
    let mut command = Command::new("prometheus");
    command.current_dir(&site.dir).args(["--config.file=prometheus.yml", "--storage.tsdb.path=data"]);
    let _prometheus = spawn(command.arg(format!("--web.listen-address=127.0.0.1:{}", site.port)))?;
    let values = |query: &str| -> Result<Vec<f64>> {
        let reply = curl(&format!("http://127.0.0.1:{}/api/v1/query", site.port), &format!("query={query}"))?;
        let series = serde_json::from_str::<Value>(&reply)?["data"]["result"].as_array().cloned().unwrap_or_default();
        let values: Vec<f64> = series.iter().filter_map(|it| it["value"][1].as_str()?.parse().ok()).collect();
        ensure!(!values.is_empty() && values.iter().all(|value| value.is_finite()), "no data in {reply}");
        Ok(values)
    };

    let (queries, mut router) = (dashboard_queries()?, Router::new(&cluster));
    assert!(queries.len() > 30);
    for query in &queries {
        wait_for(query, || {
            router.call(&["SET", "k", "v"]).and_then(|_| router.call(&["ED.SYNC", "k", "WHOLE"]))?;
            values(query).inspect_err(|_| std::thread::sleep(Duration::from_millis(200)))
        })?;
    }

    let (nodes_down, keys) = (&queries[0], queries.iter().find(|it| it.contains("shard_keys")).context("a panel")?);
    assert_eq!([values(nodes_down)?, values(keys)?], [[0.0], [1.0]]);
    cluster.node("c0").kill();
    wait_until("a node to show as down", || Ok(values(nodes_down)? == [1.0]))
}
