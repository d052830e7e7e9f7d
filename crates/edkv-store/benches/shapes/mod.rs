//! The kinds of traffic.

use fastrand::Rng;

/// The commands of one ping, given its driver and its number. Each driver's first ping has the driver's own number.
/// Arguments are separated by spaces, and commands by `|`.
pub(crate) type Shape = fn(usize, usize, &mut Rng) -> String;

const LIMITER: &str =
    "local\tn=redis.call('incr',KEYS[1]);if(n==1)then\tredis.call('expire',KEYS[1],ARGV[1])end;return(n)";

/// Each shape has a name, and a divisor for the number of drivers, so that slow shapes take no longer than others.
pub(crate) const SHAPES: &[(&str, usize, Shape)] = &[
    ("set", 1, |id, _, rng| format!("SET driver:{id:08} {}", value(100, rng))),
    ("px", 1, |id, _, rng| format!("SET driver:{id:08} {} PX 60000", value(100, rng))),
    ("waver", 1, |id, _, rng| format!("SET driver:{id:08} {}", value(rng.usize(97..103), rng))),
    ("sizes-px", 1, |id, _, rng| format!("SET driver:{id:08} {} PX 60000", value(rng.usize(50..300), rng))),
    ("sizes", 1, |id, _, rng| format!("SET driver:{id:08} {}", value(rng.usize(50..300), rng))),
    ("kestrel", 1, |id, _, rng| format!("SET driver:{id:08} {}", value(kestrels_len(rng), rng))),
    ("hset", 1, |id, _, rng| {
        format!("HSET driver:{id:08} lat {:.6} lon {:.6} state free trip {id} seen 1799392386", rng.f32(), rng.f32())
    }),
    ("hset20", 1, |id, _, rng| format!("HSET trip:{} field:{} {}", id / 20, id % 20, rng.u32(..))),
    ("hset-huge", 1, |id, _, rng| format!("HSET city:{} driver:{id:08} {}", id % 4, value(20, rng))),
    ("hsetex", 1, |id, _, rng| format!("HSETEX city:{} EX 600 FIELDS 1 driver:{id:08} {}", id % 4, value(20, rng))),
    ("zadd10", 1, |id, _, rng| format!("ZADD cell:{} {} driver:{id:08}", id / 10, rng.u32(..))),
    ("zincrby100", 1, |id, _, _| format!("ZINCRBY ranks:{} 1 driver:{id:08}", id / 100)),
    ("zrange100", 4, |id, ping, rng| match id == ping {
        true => format!("ZADD ranks:{} {} driver:{id:08}", id / 100, rng.u16(..)),
        false => format!("ZRANGE ranks:{} 0 9", id / 100),
    }),
    ("zpop100", 4, |id, ping, _| then(id != ping, format!("ZADD due:{} {ping} job:{ping}", id / 100), "ZPOPMIN")),
    ("geosearch100", 10, |id, ping, rng| match id == ping {
        true => format!("GEOADD cell:{} {} driver:{id:08}", id / 100, anywhere(rng)),
        false => format!("GEOSEARCH cell:{} FROMLONLAT {} BYRADIUS 10 km ASC COUNT 10", id / 100, anywhere(rng)),
    }),
    ("geoadd100", 1, |id, _, rng| format!("GEOADD cell:{} {} driver:{id:08}", id / 100, anywhere(rng))),
    ("geoadd1000", 1, |id, _, rng| format!("GEOADD cell:{} {} driver:{id:08}", id / 1000, anywhere(rng))),
    ("geoadd", 1, |id, _, rng| format!("GEOADD city:{} {} driver:{id:08}", id % 4, anywhere(rng))),
    ("geoadd-near", 1, |id, _, rng| format!("GEOADD city:{} {} driver:{id:08}", id % 64, near_home(id, rng))),
    ("geoadd-px", 1, |id, _, rng| format!("ED.GEOADD city:{} PX 60000 {} driver:{id:08}", id % 256, anywhere(rng))),
    ("geosearch", 10, |id, ping, rng| match id == ping {
        true => format!("GEOADD city:{} {} driver:{id:08}", id % 4, anywhere(rng)),
        false => format!("GEOSEARCH city:{} FROMLONLAT {} BYRADIUS 2 km ASC COUNT 10 WITHDIST", id % 4, anywhere(rng)),
    }),
    ("sadd10", 1, |id, _, rng| format!("{} tags:{} driver:{id:08}", ["SADD", "SREM"][rng.usize(..2)], id / 20)),
    ("sadd", 1, |id, _, rng| format!("{} online:{} driver:{id:08}", ["SADD", "SREM"][rng.usize(..2)], id % 4)),
    ("spop", 4, |id, ping, _| then(id != ping, format!("SADD free:{} {ping}", id / 1000), "SPOP")),
    ("queue0", 4, |id, _, rng| then(true, format!("RPUSH jobs:{} {}", id % 4, value(100, rng)), "LPOP")),
    ("queue10", 4, |id, ping, rng| then(id != ping, format!("RPUSH jobs:{} {}", id / 10, value(40, rng)), "LPOP")),
    ("queue", 4, |id, ping, rng| then(id != ping, format!("RPUSH jobs:{} {}", id % 4, value(100, rng)), "LPOP")),
    ("capped", 4, |id, _, rng| format!("LPUSH last:{0} {1}|LTRIM last:{0} 0 99", id / 100, value(40, rng))),
    ("lrange", 4, |id, ping, rng| match id == ping {
        true => format!("RPUSH last:{} {}", id / 100, value(40, rng)),
        false => format!("LRANGE last:{} 0 19", id / 100),
    }),
    ("xadd", 4, |id, ping, rng| format!("XADD trips:{} MAXLEN ~ 10000 {} at {}", id % 4, entry(ping), value(60, rng))),
    ("xadd-exact", 4, |id, ping, rng| {
        format!("XADD way:{} MAXLEN 100 {} at {}", id / 100, entry(ping), value(20, rng))
    }),
    ("xgroup", 10, |id, ping, rng| {
        let (key, entry) = (format!("trips:{}", id % 4), entry(ping));
        let (read, ack) = (format!("XREADGROUP GROUP g me COUNT 1 STREAMS {key} >"), format!("XACK {key} g {entry}"));
        match ping {
            ..4 => format!("XGROUP CREATE {key} g 0 MKSTREAM"),
            _ => format!("XADD {key} {entry} at {}|{read}|{ack}", value(60, rng)),
        }
    }),
    ("sort", 20, |id, ping, rng| then(id != ping, format!("SADD fares:{} {}", id / 100, rng.u8(..100)), "SORT")),
    ("pfadd", 4, |id, ping, _| format!("PFADD riders:{} {ping}", id / 4000)),
    ("pfcount", 4, |id, ping, _| then(id != ping, format!("PFADD riders:{} {id}", id % 4), "PFCOUNT")),
    ("pfcount100", 4, |id, ping, rng| match id == ping {
        true => (0..20).fold(format!("PFADD riders:{}", id % 100), |line, _| format!("{line} {}", rng.u32(..))),
        false => format!("PFCOUNT riders:{}", id % 100),
    }),
    ("setbit", 4, |id, _, rng| format!("SETBIT seen:{} {} {}", id % 4, rng.u32(..1_000_000), rng.u8(..2))),
    ("bitfield", 4, |id, _, rng| format!("BITFIELD counts:{} INCRBY u8 #{} 1", id % 4, rng.u32(..100_000))),
    ("append", 10, |id, _, rng| format!("APPEND track:{} {}", id / 1000, value(20, rng))),
    ("bitop", 20, |id, ping, _| match id == ping {
        true => format!("SETBIT {{day}}{} {} 1", id % 2, 80_000 - id % 80_000),
        false => "BITOP OR {day}s {day}0 {day}1".into(),
    }),
    ("bitop-new", 20, |id, ping, _| match id == ping {
        true => format!("SETBIT {{day}}{} {} 1", id % 2, 80_000 - id % 80_000),
        false => "BITOP AND {day}s {day}0 {day}1|BITCOUNT {day}s|DEL {day}s".into(),
    }),
    ("script", 4, |id, _, _| format!("EVAL {LIMITER} 1 rider:{id} 600")),
];

fn value(len: usize, rng: &mut Rng) -> String {
    rng.alphanumeric().encode_utf8(&mut [0]).repeat(len)
}

fn anywhere(rng: &mut Rng) -> String {
    format!("13.{:06} 52.{:06}", rng.u32(..1_000_000), rng.u32(..1_000_000))
}

/// Within about 50 m of the driver's last position.
fn near_home(id: usize, rng: &mut Rng) -> String {
    let mut home = Rng::with_seed(id as u64);
    format!("13.{:06} 52.{:06}", home.u32(..500_000) + rng.u32(..500), home.u32(..500_000) + rng.u32(..500))
}

/// A stream's id, at a hundred pings a millisecond.
fn entry(ping: usize) -> String {
    format!("{}-{}", 1_800_000_000_000 + ping / 100, ping % 100)
}

/// `first`, and then perhaps a command that takes only the same key.
fn then(is_wanted: bool, first: String, second: &str) -> String {
    if is_wanted { format!("{first}|{second} {}", first.split(' ').nth(1).unwrap()) } else { first }
}

/// The length of a value in `edkv bench`.
fn kestrels_len(rng: &mut Rng) -> usize {
    match rng.u8(..100) {
        ..80 => rng.usize(64..128),
        80..98 => rng.usize(128..512),
        _ => rng.usize(512..2432),
    }
}
