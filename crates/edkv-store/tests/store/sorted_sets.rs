//! Sorted sets where Valkey is no guide: members that expire, speculation, limits, and searches anywhere on Earth.

use std::collections::{BTreeMap, VecDeque};

use edkv_store::{Context, DecodeError, Effect, Growth, OUT_OF_MEMORY, Store, Work, lookup, validate};
use edkv_wire::resp::Writer;
use fastrand::Rng;

use crate::leader::{Leader, chunks, reload, split};
use crate::limits::assert_refused;

/// Each member's score and expiry.
type Model = BTreeMap<String, (u32, u64)>;

fn list(items: impl IntoIterator<Item = String>) -> String {
    format!("[{}]", items.into_iter().collect::<Vec<_>>().join(" "))
}

fn ranked(model: &Model, now_ms: u64) -> Vec<(u32, String)> {
    let live = model.iter().filter(|(_, (_, expires_at))| *expires_at >= now_ms);
    let mut members: Vec<_> = live.map(|(name, (score, _))| (*score, name.clone())).collect();
    members.sort();
    members
}

impl Leader {
    /// Runs a command, and active expiry for as long as the command must wait.
    fn run_patiently(&mut self, line: &str) -> String {
        loop {
            match self.run(line) {
                reply if reply != "needs window" => return reply,
                _ => {
                    self.store.expire(self.context, 64);
                    self.append();
                }
            }
        }
    }

    /// Runs a read at time zero, when it sees every member whose removal is not in the log.
    fn run_as_logged(&mut self, line: &str) -> String {
        let now_ms = std::mem::take(&mut self.context.now_ms);
        let reply = self.run(line);
        self.context.now_ms = now_ms;
        reply
    }

    fn add_drivers(&mut self, options: &str, drivers: std::ops::Range<u32>) {
        for first in drivers.clone().step_by(1000) {
            let member = |n: u32| format!(" 4.{:05} 52.{:05} driver:{n}", n * 7919 % 99_991, n * 613 % 49_999);
            let members: String = (first..drivers.end.min(first + 1000)).map(member).collect();
            assert!(!self.run(&format!("ED.GEOADD city{options}{members}")).starts_with("ERR"));
            self.commit_all();
        }
    }
}

fn everything(store: Store) -> String {
    Leader { store, ..Leader::new() }.run_as_logged("ZRANGE z 0 -1 WITHSCORES")
}

/// Runs a random write on the store and on the model.
fn write(leader: &mut Leader, model: &mut Model, random: &mut Rng) {
    let (now_ms, first) = (leader.context.now_ms, random.u32(..1500));
    let names = (first..first + if random.u8(..8) == 0 { random.u32(1..900) } else { 1 }).map(|n| format!("m{n}"));
    let is_live = |old: Option<(u32, u64)>| usize::from(old.is_some_and(|(_, expires_at)| expires_at >= now_ms));
    let (mut line, mut count) = (String::new(), 0);
    if random.u8(..4) == 0 {
        for name in names {
            line += &format!(" {name}");
            count += is_live(model.remove(&name));
        }
        assert_eq!(leader.run(&format!("ZREM z{line}")), count.to_string());
    } else {
        let lifetime = (random.u8(..8) > 0).then(|| random.u64(1..60));
        for name in names {
            let score = random.u32(..5000);
            line += &format!(" {score} {name}");
            count += 1 - is_live(model.insert(name, (score, lifetime.map_or(u64::MAX, |ms| now_ms + ms))));
        }
        let px = lifetime.map_or(String::new(), |ms| format!(" PX {ms}"));
        assert_eq!(leader.run(&format!("ED.ZADD z{px}{line}")), count.to_string());
    }
}

/// Runs a random read. The reply must match the model, and must not change if the clock then steps back.
fn read(leader: &mut Leader, model: &Model, random: &mut Rng) {
    let (live, name) = (ranked(model, leader.context.now_ms), format!("m{}", random.u32(..1500)));
    let rank = live.iter().position(|(_, it)| *it == name);
    let or_nil = |number: Option<usize>| number.map_or("nil".into(), |number| number.to_string());
    let (line, expected) = match random.u8(..12) {
        0 => ("ZCARD z".into(), live.len().to_string()),
        1 => (format!("ZRANK z {name}"), or_nil(rank)),
        2 => ("ZRANGE z 0 20".into(), list(live.iter().take(21).map(|(_, name)| name.clone()))),
        3 => ("EXISTS z".into(), u8::from(!live.is_empty()).to_string()),
        // Small scores are positions in the south-west corner of the map. `ANY` returns them in order of score.
        4..8 => (
            "GEOSEARCH z FROMLONLAT -180 -85 BYRADIUS 99 km COUNT 5 ANY".into(),
            list(live.iter().take(5).map(|(_, name)| name.clone())),
        ),
        _ => (format!("ZSCORE z {name}"), or_nil(rank.map(|rank| live[rank].0 as usize))),
    };
    assert_eq!(leader.run_patiently(&line), expected, "{line}");
    assert_eq!(leader.run_as_logged(&line), expected, "{line} showed an expiry that is not in the log");
}

#[test]
fn members_follow_a_model_through_expiry_commits_step_downs_and_snapshots() {
    const ALL: &str = "ZRANGE z 0 -1 WITHSCORES";
    for seed in 0..12 {
        let (random, mut leader, mut follower) = (&mut Rng::with_seed(seed), Leader::new(), Store::new(2));
        // After each uncommitted step: the next index, the model, and the members that the log holds.
        let (mut steps, mut snapshots) = (VecDeque::new(), Vec::new());
        let (mut model, mut committed) = (Model::new(), (1, Model::new(), "[]".to_owned()));
        for _ in 0..500 {
            match random.u8(..40) {
                0..15 => write(&mut leader, &mut model, random),
                15..26 => read(&mut leader, &model, random),
                26..30 => leader.context.now_ms += random.u64(1..25),
                30 => _ = leader.exec(&["EXPIRE z 9999", "RENAME z y", "COPY y z", "ZADD y 1 other", "DEL y"]),
                31 => {
                    leader.expire_all();
                    let live = ranked(&model, leader.context.now_ms).len();
                    assert_eq!(leader.run_as_logged("ZCARD z"), live.to_string());
                }
                32..37 => {
                    committed = steps.drain(..random.usize(..=steps.len())).next_back().unwrap_or(committed);
                    while let Some((index, effect)) = leader.uncommitted.pop_front_if(|it| it.0 < committed.0) {
                        leader.store.commit(index, &effect).unwrap();
                        follower.commit(index, &effect).unwrap();
                    }
                    snapshots.push((leader.store.snapshot(), committed.2.clone()));
                    snapshots.push((follower.snapshot(), committed.2.clone()));
                }
                step => {
                    match step {
                        37 => leader.store = reload(follower.snapshot(), seed),
                        _ => while !leader.store.undo(&mut Work::new(1 << 16)) {},
                    }
                    (leader.context.index, model) = (committed.0, committed.1.clone());
                    steps.clear();
                    leader.uncommitted.clear();
                    assert_eq!(leader.run_as_logged(ALL), committed.2);
                    assert_eq!(leader.store.undo_memory(), 0);
                }
            }
            steps.push_back((leader.context.index, model.clone(), leader.run_as_logged(ALL)));
        }
        for (snapshot, expected) in snapshots {
            assert_eq!(everything(reload(snapshot, 3)), expected);
        }
    }
}

#[test]
fn only_a_written_member_gets_a_new_expiry_and_only_changes_are_logged() {
    let mut leader = Leader::new();
    leader.run("ED.ZADD z PX 10 1 a 1 b 1 c 1 d 1 e");
    leader.context.now_ms += 5;
    let lines = ["ED.ZADD z CH PX 10 1 a", "ZADD z 1 b", "ED.ZADD z NX PX 10 1 c", "ED.ZADD z GT PX 10 0 d"];
    assert_eq!(lines.map(|line| leader.run(line)), ["0"; 4]);
    assert_eq!(leader.uncommitted.len(), 3, "a new deadline is a change");
    leader.exec(&["ED.ZADD z PX 10 1 a", "ZADD z 1 b", "ZREM z f"]);
    assert_eq!(leader.uncommitted.len(), 3);
    leader.context.now_ms += 6;
    assert_eq!(leader.exec(&["ZADD z XX 2 e", "ZSCAN z 0 NOSCORES"]), "[0 [0 [a b]]]");
    assert!(leader.run("ED.ZADD z PX 0 1 a").contains("invalid expire time"));
    assert!(leader.run("ZADD z PX 10 1 a").contains("not a valid float"));
}

#[test]
fn a_lifetime_counts_from_the_latest_clock_and_ends_by_the_earliest() {
    let mut leader = Leader::new();
    leader.context.uncertainty_ms = 100;
    leader.run("ED.ZADD z PX 10 1 a");
    leader.context.now_ms += 110;
    assert_eq!(leader.run("ZCARD z"), "1");
    leader.context.now_ms += 1;
    assert_eq!(leader.run("TYPE z"), "none");
}

#[test]
fn a_member_that_expires_breaks_a_watch_even_before_that_is_logged() {
    let mut leader = Leader::new();
    leader.exec(&["ED.ZADD z PX 10 1 a", "ZADD z 1 b"]);
    let watch = leader.store.watch(b"z", 1000);
    assert!(leader.store.is_unchanged(&watch, 1010) && !leader.store.is_unchanged(&watch, 1011));
}

#[test]
fn the_encoding_of_members_is_fixed_and_needs_format_2() {
    let mut leader = Leader::new();
    let outcome = leader.store.execute_all(leader.context, &mut Writer::default(), |transaction, out| {
        transaction.limit_version(edkv_wire::Version::SECOND);
        for args in ["ED.ZADD z PX 1000 1 a 2 b", "ZREM z a"].map(split) {
            transaction.run(lookup(args[0]).unwrap(), &args, out);
        }
    });
    outcome.map(|_| leader.append()).unwrap();
    let changes: [&[u8]; 3] = [
        b"\x06\x01z\0\x1c\x01a\x01\0\0\0\0\0\0\xf0\x3f\x01\xd0\x0f",
        b"\x01b\x01\0\0\0\0\0\0\0\x40\x01\xd0\x0f",
        b"\x06\x01z\0\x03\x01a\0",
    ];
    assert_eq!(*leader.uncommitted[0].1, changes.concat());
    assert_eq!(validate(b"\x06\x01z\0\x0c\x01a\x01\0\0\0\0\0\0\xf8\x7f\0"), Err(DecodeError::Malformed), "NaN");
    assert_eq!(validate(b"\x04\x01z\0\0\x63\x01z\0\0"), Err(DecodeError::UnknownKind(99)));

    let mut out = Writer::default();
    let outcome = leader.store.execute_all(leader.context, &mut out, |transaction, out| {
        transaction.limit_version(edkv_wire::Version::FIRST);
        for args in ["SET s 1", "ZADD y 1 a"].map(split) {
            transaction.run(lookup(args[0]).unwrap(), &args, out);
        }
    });
    assert!(!outcome.unwrap().has_effect && out.as_bytes().starts_with(b"-ERR this command needs cluster version 2"));
}

#[test]
fn short_scores_have_a_fixed_encoding_and_mix_with_long_ones() {
    let (mut leader, mut follower) = (Leader::new(), Store::new(2));
    for store in [&mut leader.store, &mut follower] {
        store.load_chunk(b"\x06\x01z\0\x0c\x01o\x01\0\0\0\0\0\0\xf0\x3f\0").unwrap();
    }
    leader.exec(&["ED.ZADD z PX 1000 -129 a", "ZADD z 127 b 1.5 c"]);
    let changes: [&[u8]; 2] =
        [b"\x22\x01z\0\x07\x03a\x7f\xff\x13\xd0\x0f", b"\x22\x01z\0\x0f\x02b\x7f\x02\x09c\0\0\0\0\0\0\xf8\x3f\x09"];
    assert_eq!(*leader.uncommitted[0].1, changes.concat());
    assert_eq!(validate(b"\x06\x01z\0\x04\x02b\x7f\x02"), Err(DecodeError::Malformed), "short, in the old kind");
    assert_eq!(validate(b"\x22\x01z\0\x04\x02b\x7f\x04"), Err(DecodeError::Malformed), "wider than its string");
    // A change of the old kind must not give the record that kind.
    follower.commit(1, &[&changes.concat()[..], b"\x06\x01z\0\x03\x01x\0"].concat()).unwrap();
    for store in [leader.store, reload(follower.snapshot(), 3)] {
        assert_eq!(Leader { store, ..Leader::new() }.run("ZRANGE z 0 -1 WITHSCORES"), "[a -129 o 1 c 1.5 b 127]");
    }
}

#[test]
fn every_width_of_score_comes_back_exactly_and_a_damaged_one_causes_no_panic() {
    let (mut leader, mut rng) = (Leader::new(), Rng::with_seed(1));
    let edges = (0..66).flat_map(|bits| [-1.0, -0.5, 0.0, 1.0].map(|beside| 2f64.powi(bits) + beside));
    for score in edges.chain([f64::INFINITY, f64::MIN_POSITIVE]).flat_map(|score| [score, -score]) {
        for name in [1, 7, 126].map(|len| "n".repeat(len)) {
            leader.run(&format!("ZADD {name} {score:e} {name}"));
            assert_eq!(leader.run(&format!("ZSCORE {name} {name}")).parse(), Ok(score));
            let mut damaged = leader.uncommitted.back().unwrap().1.to_vec();
            let at = damaged.len() - rng.usize(1..=8);
            damaged[at] = rng.u8(..32);
            assert_eq!(Store::new(2).commit(1, &damaged).is_ok(), validate(&damaged).is_ok());
        }
    }
}

#[test]
fn the_memory_limit_lets_members_move_and_a_full_disk_lets_them_go() {
    let mut leader = Leader::new();
    leader.run("ZADD z 1 a 2 b 3 c");
    leader.context.growth = Growth::Refused(OUT_OF_MEMORY);
    assert_refused(&mut leader, "OOM", |leader| leader.run("ZADD z 4 a 4 d"));
    assert_eq!(leader.exec(&["ED.ZADD z PX 10 5 a", "EXPIRE z 100", "ZREM z b"]), "[0 1 1]");
    leader.context.growth = Growth::MustShrink("DISKFULL");
    assert_refused(&mut leader, "DISKFULL", |leader| leader.run("ZADD z 6 c"));
    leader.context.now_ms += 11;
    assert_eq!(leader.exec(&["ZRANGE z 0 -1", "ZPOPMIN z"]), "[[c] [c 3]]");
    assert_eq!(leader.store.memory(), 0);
}

/// Whether the command runs within `work`.
fn fits(leader: &mut Leader, work: Work, line: &str) -> bool {
    let (args, mut fits) = (split(line), false);
    let outcome = leader.store.execute_all(leader.context, &mut Writer::default(), |transaction, out| {
        transaction.limit_work(work);
        transaction.run(lookup(args[0]).unwrap(), &args, out);
        fits = !transaction.is_aborted();
    });
    if outcome.is_ok() {
        leader.append();
    }
    fits
}

#[test]
fn a_set_of_100_000_is_never_copied_or_freed_in_one_step() {
    let mut leader = Leader::new();
    leader.add_drivers("", 0..100_000);
    let snapshot = leader.store.snapshot();
    for line in [
        "GEOADD city 4.5 52.2 driver:7",
        "GEOSEARCH city FROMLONLAT 4.5 52.2 BYRADIUS 500 km ASC COUNT 10 WITHCOORD",
        "GEOSEARCH city FROMLONLAT 4.5 52.2 BYRADIUS 500 km DESC COUNT 10",
        "GEOSEARCH city FROMLONLAT 9 9 BYBOX 50 50 km",
        "ZRANGE city 70000 70009",
        "ZCOUNT city -inf +inf",
        "ZRANDMEMBER city 10",
        "EXPIRE city 100",
        "ZREM city driver:8",
    ] {
        assert!(fits(&mut leader, Work::LIGHT, line), "{line}");
    }
    assert!(leader.store.undo_memory() < 1000);
    for line in
        ["ZREMRANGEBYRANK city 1 -1", "ZUNIONSTORE other 1 city", "GEOSEARCH city FROMLONLAT 4 52 BYRADIUS 500 km"]
    {
        assert!(leader.run(line).contains("too much work"), "{line}");
    }
    assert!(fits(&mut leader, Work::LIGHT, "RENAME city town"));
    leader.commit_all();
    assert!(fits(&mut leader, Work::LIGHT, "ZREMRANGEBYSCORE town -inf +inf"));
    let (index, effect): (u64, Effect) = leader.uncommitted.pop_front().unwrap();
    assert!(leader.store.commit(index, &effect).unwrap().is_large() && leader.store.is_empty());
    let sizes: Vec<_> = chunks(snapshot).iter().map(Vec::len).collect();
    assert!(sizes.len() > 5 && sizes.iter().all(|&size| size < 257 << 10), "{sizes:?}");
}

/// A change with many rising scores fills whole leaves, although some of its names are in the set already.
#[test]
fn members_that_arrive_in_order_replace_their_old_scores() {
    let (mut loaded, mut random, mut scores) = (Leader::new(), Rng::with_seed(1), BTreeMap::new());
    for round in 0..20 {
        let mut donor = Leader::new();
        for score in 300 * round..300 * (round + 1) {
            let name = random.u32(..2000);
            donor.run(&format!("ZADD z {score} driver:{name}"));
            scores.insert(name, score);
        }
        donor.commit_all();
        chunks(donor.store.snapshot()).iter().for_each(|chunk| loaded.store.load_chunk(chunk).unwrap());
        let by_score = BTreeMap::from_iter(scores.iter().map(|(name, score)| (score, name)));
        let expected = list(by_score.iter().flat_map(|(score, name)| [format!("driver:{name}"), score.to_string()]));
        assert_eq!(loaded.run("ZRANGE z 0 -1 WITHSCORES"), expected);
        assert_eq!(everything(reload(loaded.store.snapshot(), 3)), expected);
    }
    assert!(scores.iter().all(|(name, score)| loaded.run(&format!("ZSCORE z driver:{name}")) == score.to_string()));
}

/// The sizes that docs/guide/commands.md promises.
#[test]
fn commands_of_the_documented_sizes_run() {
    let mut leader = Leader::new();
    leader.add_drivers("", 0..100_000);
    let members: String = (0..3000).map(|n| format!(" {n} member:{n:020}")).collect();
    for line in [
        &format!("ZADD city{members}"),
        "ZREMRANGEBYRANK city 0 2999",
        "ZRANGE city 0 -1",
        "ZRANGESTORE other city 0 2999",
        "GEOSEARCH city FROMLONLAT 4.5 52.2 BYRADIUS 500 km COUNT 5000 WITHDIST WITHCOORD",
    ] {
        assert!(!leader.run(line).starts_with("ERR"), "{line:.30}");
    }
}

/// The road crosses the city from corner to corner, and holds about one driver in 200.
#[test]
fn a_search_of_a_narrow_polygon_across_a_large_set_runs() {
    let mut leader = Leader::new();
    leader.add_drivers("", 0..200_000);
    let reply = leader.run("GEOSEARCH city BYPOLYGON 4 4 52 4.005 52 5 52.5 4.995 52.5");
    assert!(!reply.contains("too much work"), "the search is refused");
    assert!((500..2000).contains(&reply.split(' ').count()), "{reply:.100}");
}

/// A set of up to 16 members is not split into cells, so each member is compared with the edges.
#[test]
fn a_polygon_finds_in_a_large_set_just_what_it_finds_in_each_small_part() {
    let (mut leader, mut random) = (Leader::new(), Rng::with_seed(1));
    // On a coarse grid, so that many members lie on edges and at vertices. The cells meet at 0, 0.
    let mut point = |steps: i32| {
        format!(" {} {}", random.i32(-steps..=steps) * 80 / steps, random.i32(-steps..=steps) * 80 / steps)
    };
    for part in 0..100 {
        let members: String = (0..16).map(|member| format!("{} {part}:{member}", point(40))).collect();
        leader.run(&format!("GEOADD part:{part}{members}"));
        leader.run(&format!("GEOADD whole{members}"));
    }
    for round in 0..200 {
        let vertices = 3 + round % 7;
        let polygon: String = (0..vertices).map(|_| point([2, 8, 40][round % 3])).collect();
        let mut find = |key: &str| {
            let reply = leader.run(&format!("GEOSEARCH {key} BYPOLYGON {vertices}{polygon}"));
            assert!(reply.starts_with('['), "{reply}");
            Vec::from_iter(reply.trim_matches(['[', ']']).split_whitespace().map(str::to_owned))
        };
        let mut expected: Vec<_> = (0..100).flat_map(|part| find(&format!("part:{part}"))).collect();
        let mut found = find("whole");
        expected.sort();
        found.sort();
        assert_eq!(found, expected, "{polygon}");
    }
}

#[test]
fn a_mass_expiry_is_logged_in_small_steps_and_delays_only_counts_and_ranks() {
    let mut leader = Leader::new();
    leader.add_drivers(" PX 10", 0..20_000);
    leader.add_drivers(" PX 20", 20_000..40_000);
    leader.context.now_ms += 11;
    for line in ["ED.GEOADD city PX 9 4.5 52.2 driver:7", "GEOSEARCH city FROMLONLAT 4.5 52.2 BYRADIUS 5 km COUNT 10"] {
        assert!(fits(&mut leader, Work::LIGHT, line), "{line}");
    }
    assert_eq!(leader.run("ZCARD city"), "needs window");
    assert_eq!(leader.run_patiently("ZCARD city"), "20001");
    assert!(leader.uncommitted.iter().all(|(_, effect)| effect.len() < 5000));

    leader.commit_all();
    leader.context.now_ms += 10;
    let has_effect = leader.store.expire(Context { room: 100, ..leader.context }, 64);
    assert!(has_effect && leader.store.is_empty(), "a set with no live member is one small delete");
}

#[test]
fn a_crowd_at_one_point_costs_a_search_no_more() {
    let mut leader = Leader::new();
    for batch in 0..20 {
        leader.run(&(0..1000).fold("GEOADD depot".to_owned(), |line, n| format!("{line} 4.9 52.4 {batch}:{n}")));
    }
    assert!(fits(&mut leader, Work::new(50_000), "GEOSEARCH depot FROMLONLAT 4.91 52.4 BYRADIUS 5 km COUNT 10"));
}

/// Valkey can miss members in huge areas and near the edges of the map, so these searches are compared with `GEODIST`.
#[test]
fn the_nearest_and_the_farthest_are_exact_anywhere_on_the_map() {
    let (mut leader, random) = (Leader::new(), &mut Rng::with_seed(1));
    for member in 0..1500 {
        let mut towards_edge = |max: f64| ((random.f64() * 2.0 - 1.0) * 1.01).cbrt().clamp(-1.0, 1.0) * max;
        leader.run(&format!("GEOADD world {} {} {member}", towards_edge(180.0), towards_edge(85.051_128_78)));
    }
    for centre in 0..150 {
        let (radius, count) = (random.f64().powi(2) * 25e6, random.usize(1..60));
        let distance = |member| leader.run(&format!("GEODIST world {centre} {member}"));
        let mut expected: Vec<_> = (0..1500).map(distance).filter(|it| it.parse::<f64>().unwrap() <= radius).collect();
        expected.sort_by(|a, b| a.parse::<f64>().unwrap().total_cmp(&b.parse().unwrap()));
        for order in ["ASC", "DESC"] {
            let line =
                format!("GEOSEARCH world FROMMEMBER {centre} BYRADIUS {radius} m {order} COUNT {count} WITHDIST");
            let reply = leader.run(&line).replace(['[', ']'], "");
            assert_eq!(reply.split(' ').skip(1).step_by(2).collect::<Vec<_>>(), expected[..count.min(expected.len())]);
            expected.reverse();
        }
    }
}

/// A search of the whole map begins with no small cells, and rules nothing out by a rectangle.
#[test]
fn a_small_circle_holds_the_nearest_of_the_whole_map_at_any_scale() {
    let (random, mut found) = (&mut Rng::with_seed(1), 0);
    for round in 0..400 {
        let (mut leader, degrees) = (Leader::new(), 10_f64.powf(1.0 - 6.0 * random.f64()));
        let mut up_to = |most: f64| (2.0 * random.f64() - 1.0) * most;
        // Cells of every size meet at the origin.
        let (longitude, latitude) = if round % 4 == 0 { (0.0, 0.0) } else { (up_to(160.0), up_to(85.0 - degrees)) };
        let mut place = || format!("{} {}", longitude + up_to(2.0 * degrees), latitude + up_to(degrees));
        (0..200).for_each(|member| assert_eq!(leader.run(&format!("GEOADD z {} {member}", place())), "1"));
        let (centre, radius) = (place(), (random.f64() * degrees * 1e9).round() / 1e4 + 0.00005);
        let [near, all] = [radius, 3e7].map(|radius| {
            let reply = leader.run(&format!("GEOSEARCH z FROMLONLAT {centre} BYRADIUS {radius} m ASC WITHDIST"));
            Vec::<f64>::from_iter(reply.replace(']', "").split(' ').skip(1).step_by(2).map(|it| it.parse().unwrap()))
        });
        assert_eq!(near, all[..all.partition_point(|&distance| distance <= radius)]);
        found += near.len();
    }
    assert!(found > 5000, "{found}");
}

/// A search with a count begins from the centre's neighbours by score. Those may be expired, outside the shape, or no points.
#[test]
fn the_nearest_few_are_the_first_of_all_that_a_shape_holds() {
    let (random, mut found) = (&mut Rng::with_seed(1), 0);
    for round in 0..600 {
        let (mut leader, degrees) = (Leader::new(), 10_f64.powf(-4.0 * random.f64()));
        let (longitude, latitude) = [(4.9, 52.4), (0.0, 0.0), (-179.0, -84.0), (179.0, 84.0)][round % 4];
        // On a grid, so that many members share a point or a distance.
        let mut place = || [longitude, latitude].map(|it| it + degrees * f64::from(random.i8(-8..=8)) / 8.0);
        let places = Vec::from_iter((0..150).map(|_| place()).map(|[x, y]| format!("{x} {y}")));
        for (member, place) in places.iter().enumerate() {
            leader.run(&format!("ED.GEOADD z PX {} {place} {member}", if member % 5 == 0 { 10 } else { 9999 }));
            leader.run(&format!("ZADD z {} stray:{member}", [-1.0, 1e17][member % 2]));
        }
        leader.context.now_ms += 11;
        let [long, short] = [400.0, 40.0].map(|km| km * degrees * random.f64());
        let shape = match round % 3 {
            0 => format!("FROMLONLAT {} BYRADIUS {long} km", places[0]),
            1 => format!("FROMLONLAT {} BYBOX {long} {short} km", places[0]),
            _ => format!("BYPOLYGON 4 {}", places[..4].join(" ")),
        };
        let count = random.usize(1..20);
        let [few, all] = [format!(" COUNT {count}"), String::new()].map(|count| {
            let reply = leader.run_patiently(&format!("GEOSEARCH z {shape} ASC{count}"));
            assert!(reply.starts_with('['), "{reply}");
            Vec::from_iter(reply.trim_matches(['[', ']']).split_whitespace().map(str::to_owned))
        });
        assert_eq!(few, all[..count.min(all.len())], "{shape}");
        found += few.len();
    }
    assert!(found > 2000, "{found}");
}

#[test]
fn zscan_and_zrandmember_reach_every_live_member_of_a_large_set() {
    let mut leader = Leader::new();
    leader.add_drivers(" PX 10", 0..200);
    leader.add_drivers("", 200..1200);
    leader.context.now_ms += 11;
    let (mut found, mut cursor) = (Vec::new(), "0".to_owned());
    while found.is_empty() || cursor != "0" {
        let reply = leader.run(&format!("ZSCAN city {cursor} NOSCORES")).replace(['[', ']'], "");
        let mut words = reply.split_whitespace().map(str::to_owned);
        cursor = words.next().unwrap();
        found.extend(words);
    }
    let sample = leader.run("ZRANDMEMBER city 5000").replace(['[', ']'], "");
    for mut names in [found, sample.split(' ').map(str::to_owned).collect()] {
        names.sort_by_key(|name| name["driver:".len()..].parse::<u32>().unwrap());
        assert_eq!(names, (200..1200).map(|n| format!("driver:{n}")).collect::<Vec<_>>());
    }
}
