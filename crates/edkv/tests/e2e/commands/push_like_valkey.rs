//! Messages, keyspace events and invalidations are a Valkey 9 cluster's, byte for byte, in both versions of RESP.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use anyhow::{Result, ensure};
use edkv_lab::PATIENCE;

use crate::commands::like_valkey::start_both;
use crate::commands::push::want_events;

/// Each script has three new connections. A step is a pipeline, on the first unless it begins with another's number.
const SCRIPTS: &[&str] = &[
    "SUBSCRIBE a b a; PSUBSCRIBE a* c?; 1 PUBLISH a x; 1 PUBLISH cd \"\"; 1 PUBLISH d x; 1 SPUBLISH a x; PING; PING x; GET a; \
     UNSUBSCRIBE a c; UNSUBSCRIBE; UNSUBSCRIBE; 1 PUBLISH a y; PUNSUBSCRIBE c?; PUNSUBSCRIBE; PUNSUBSCRIBE; PING; GET a",
    "SSUBSCRIBE {s}1 {s}2; SSUBSCRIBE t u; SUBSCRIBE {s}1; PSUBSCRIBE {*; 1 SPUBLISH {s}1 x; 1 PUBLISH {s}2 y; SSUBSCRIBE t; \
     SUNSUBSCRIBE {s}1 t; SUNSUBSCRIBE {s}1 {s}2; SUNSUBSCRIBE; SUNSUBSCRIBE; SUBSCRIBE; PUBLISH a; UNSUBSCRIBE; PUNSUBSCRIBE",
    "SUBSCRIBE n1 m; 2 SUBSCRIBE n1; PSUBSCRIBE n*; 2 PSUBSCRIBE n*; SSUBSCRIBE n2; 1 PUBSUB CHANNELS n*; 1 PUBSUB NUMPAT; \
     1 PUBSUB NUMSUB n1 n2; 1 PUBSUB NUMSUB; 1 PUBSUB SHARDCHANNELS; 1 PUBSUB SHARDNUMSUB n2; 1 PUBLISH n1 x; \
     1 PUBSUB CHANNELS a b; 1 PUBSUB NUMPAT x; PUBLISH m self",
    "SUBSCRIBE e; SSUBSCRIBE f; 1 MULTI|PUBLISH e 1|EVAL redis.call(ARGV[1],KEYS[1],2) 1 f spublish|SPUBLISH f 3|GET f|EXEC; \
     1 MULTI|PUBLISH e 4|DISCARD; 1 MULTI|PUBLISH e 5|GET|EXEC; 1 MULTI|SPUBLISH f 6|GET g|EXEC; 1 MULTI|PUBLISH e 7|EXEC; \
     1 WATCH w; 2 SET w 1; 1 MULTI|PUBLISH e 8|EXEC; 2 MULTI|SUBSCRIBE g|GET w|EXEC; 1 PUBLISH g 9",
    "SUBSCRIBE h; SSUBSCRIBE i; 1 EVAL return(redis.call(unpack(ARGV))) 0 publish h 1; \
     1 EVAL return(redis.call(unpack(ARGV))) 0 spublish i 2; 1 EVAL_RO return(redis.call(unpack(ARGV))) 0 ping; \
     1 EVAL \"redis.call('publish','h',3) return redis.call('incr','j')\" 0; \
     1 EVAL \"redis.call('publish','h',4) return {err='ERR late'}\" 1 j",
    "CLIENT TRACKING ON; GET k; 1 SET k 1; 1 SET k 2; MGET k {k}2; 1 MSET k 1 {k}2 2; GET k; SET k 3; HGET {k}h f; \
     1 HSET {k}h f v; MULTI|GET k|EXEC; 1 DEL k; EVAL return(redis.call(ARGV[1],KEYS[1])) 1 k get; 1 SET k 4; GET k; \
     1 FLUSHALL; GET k; CLIENT TRACKING OFF; 1 SET k 5; CLIENT GETREDIR; CLIENT TRACKINGINFO",
    "CLIENT TRACKING ON OPTIN; GET l; 1 SET l 1; CLIENT CACHING YES|CLIENT TRACKINGINFO|GET l|GET m; 1 SET m 1; 1 SET l 2; \
     CLIENT CACHING YES|MULTI|GET l|GET {l}2|EXEC; 1 SET {l}2 1; CLIENT CACHING NO; CLIENT TRACKING ON OPTOUT; CLIENT TRACKING OFF; \
     CLIENT TRACKING ON OPTOUT NOLOOP; CLIENT CACHING NO|GET m|GET n; 1 SET m 2; 1 SET n 2; GET n; SET n 3; CLIENT TRACKINGINFO; \
     CLIENT CACHING YES; CLIENT CACHING x; CLIENT GETREDIR",
    "CLIENT CACHING YES; CLIENT TRACKING x; CLIENT TRACKING ON x; CLIENT TRACKING ON PREFIX a; CLIENT TRACKING ON BCAST OPTIN; \
     CLIENT TRACKING ON OPTIN OPTOUT; CLIENT TRACKING ON REDIRECT 99999; CLIENT TRACKING ON BCAST PREFIX p PREFIX pq; \
     CLIENT TRACKING ON BCAST PREFIX {p} PREFIX q NOLOOP; CLIENT TRACKING ON; CLIENT TRACKING ON BCAST PREFIX qr; \
     CLIENT TRACKINGINFO; 1 MSET {p}1 1 {p}2 2; 1 SET r 1; 1 SET q 1; SET q 2; CLIENT TRACKING ON BCAST PREFIX q; \
     2 CLIENT TRACKING ON BCAST; 1 SET r 2",
    "CLIENT REPLY OFF|INCR t|GET|CLIENT REPLY SKIP|INCR t|CLIENT REPLY ON; CLIENT REPLY SKIP|INCR t|GETDEL t; CLIENT REPLY x",
    "CLIENT TRACKING ON|GET u|SUBSCRIBE u; RESET; 1 PUBLISH u 1|SET u 1; MULTI|RESET|EXEC|GET v|CLIENT GETREDIR; \
     CONFIG SET notify-keyspace-events EKnzg; CONFIG GET notify-keyspace-events; CONFIG SET notify-keyspace-events \"\"; \
     CONFIG GET notify-keyspace-events",
    "2 SUBSCRIBE __redis__:invalidate; CLIENT TRACKING ON REDIRECT #2; GET s; 1 SET s 1; GET s; 1 FLUSHALL",
];

/// One of each write, with each event that it can have.
const WRITES: &str = "SET #a 1; SET #a 2 EX 100; SET #a 3 KEEPTTL; SET #a 4 NX; SETNX #b 1; SETEX #b 100 1; PSETEX #b 100000 1; \
    GETSET #b 2; MSET #a 1 #c 2 #a 3; MSETNX #d 1 #e 1; INCR #a; DECR #a; INCRBY #a 2; DECRBY #a 2; INCRBYFLOAT #a 0.5; \
    APPEND #a 1; SETRANGE #a 1 x; SETBIT #f 1 1; GETEX #a EX 100; GETEX #a PERSIST; GETDEL #a; DELIFEQ #d 1; DEL #b #c #x; UNLINK #e; \
    EXPIRE #f 100; PEXPIREAT #f 99999999999999; PERSIST #f; COPY #f #g; RENAME #g #h; RENAMENX #h #i; RENAME #i #f; DEL #f; \
    HSET #h a 1 b 2; HSETNX #h c 1; HMSET #h d 1; HINCRBY #h a 1; HINCRBYFLOAT #h a 0.5; HEXPIRE #h 100 FIELDS 1 a; \
    HPERSIST #h FIELDS 1 a; HGETEX #h EX 100 FIELDS 1 a; HGETEX #h PERSIST FIELDS 1 a; HSETEX #h FIELDS 1 e 1; \
    HSETEX #h EX 100 FIELDS 1 f 1; HGETDEL #h FIELDS 1 e; HEXPIRE #h 0 FIELDS 1 f; HDEL #h a; HDEL #h b c d; \
    PFADD #p a; PFADD #p a; PFMERGE #q #p; BITOP NOT #q #p; BITOP AND #q #x; BITFIELD #q SET u8 0 1; BITFIELD #q GET u8 0; \
    MSETEX 2 #p 1 #q 2 EX 100; SADD #r 2 1; SORT #r STORE #o; SORT #r STORE #p; SORT #x STORE #p; DEL #o #q #r; \
    RPUSH #l a b c d e f g h i j k; LPUSH #l z; LPUSHX #l y; RPUSHX #l x; LINSERT #l BEFORE a w; LSET #l 0 v; LREM #l 1 w; LPOP #l; \
    RPOP #l; BLPOP #l 0; BRPOP #x #l 0; LMPOP 1 #l LEFT; BLMPOP 0 1 #l RIGHT COUNT 1; LMOVE #l #m LEFT RIGHT; RPOPLPUSH #m #l; \
    LMOVE #l #l LEFT RIGHT; BLMOVE #l #m RIGHT LEFT 0; BRPOPLPUSH #l #m 0; LTRIM #l 0 1; LTRIM #l 1 0; LPOP #m 9; \
    SADD #s a b c; SREM #s a; SMOVE #s #t b; SUNIONSTORE #u #s #t; SDIFFSTORE #u #s #t; SINTERSTORE #u #s #t; SMOVE #s #t c; \
    SREM #t b; SPOP #t; ZADD #z 1 a 2 b 3 c 4 d 5 e 6 f 7 g 8 h 9 i 10 j 11 k; ZADD #z INCR 1 k; ZADD #z XX INCR 1 k; \
    ZADD #z 20 incr 21 l; ZINCRBY #z 1 k; ZREM #z a; ZPOPMIN #z; ZPOPMAX #z; BZPOPMIN #z 0; ZMPOP 1 #z MAX; ZRANGESTORE #y #z 0 1; \
    ZUNIONSTORE #y 1 #z; ZINTERSTORE #y 1 #z; ZDIFFSTORE #y 2 #z #z; ZREMRANGEBYRANK #z 0 0; ZREMRANGEBYSCORE #z 0 5; \
    ZREMRANGEBYRANK #z 0 -1; GEOADD #g 1 1 a; GEOSEARCHSTORE #y #g FROMMEMBER a BYRADIUS 1 km; GEORADIUS #g 1 1 1 km STORE #y; \
    XADD #x 1 f v; XADD #x 2 f v; XADD #x MAXLEN 2 3 f v; XGROUP CREATE #x g 0; XGROUP CREATECONSUMER #x g c; \
    XREADGROUP GROUP g d STREAMS #x >; XACK #x g 2; XCLAIM #x g e 0 3 JUSTID; XGROUP SETID #x g 0; XGROUP DELCONSUMER #x g c; \
    XGROUP DESTROY #x g; XSETID #x 9; XDEL #x 2; XTRIM #x MAXLEN 0; XGROUP CREATE #w g 0 MKSTREAM; \
    XGROUP CREATECONSUMER #w g c; COPY #w #v; COPY #w #v REPLACE; RENAME #w #n; EXPIRE #n -1; PEXPIREAT #v 1; SET #a 1; \
    GETEX #a PXAT 1; ZADD #z INCR NX 1 a; ZADD #z INCR XX CH 1 a; ZADD #z 1 incr; HSET #h a 1 b 1; HSETEX #h PXAT 1 FIELDS 1 a 2; \
    HSETEX #h EXAT 1 FIELDS 1 c 2; HSETEX #h FNX EX 0 FIELDS 1 b 2; HSETEX #h EX 0 FIELDS 1 b 2; HSETEX #h PX 0 FIELDS 1 b 2; \
    MULTI|SET #a 1|LPUSH #a x|INCR #a|EXEC; EVAL redis.call(ARGV[1],KEYS[1]) 1 #a del";

struct Raw(TcpStream);

impl Raw {
    fn open(address: SocketAddr, protocol: u8) -> Result<Self> {
        let mut connection = Self(TcpStream::connect(address)?);
        connection.0.set_read_timeout(Some(PATIENCE))?;
        connection.0.set_nodelay(true)?;
        connection.run(&format!("HELLO {protocol}")).map(|_| connection)
    }

    /// Sends a pipeline, and returns all that comes until the connection is quiet.
    fn run(&mut self, pipeline: &str) -> Result<String> {
        self.0.write_all(format!("{}\r\nPING fence\r\n", pipeline.replace('|', "\r\n")).as_bytes())?;
        let replies = self.read_through("fence\r\n")?;
        self.0.write_all(b"PING fence\r\n")?;
        let all = replies + &self.read_through("fence\r\n")?;
        Ok(all.replace("*2\r\n$4\r\npong\r\n$5\r\nfence\r\n", "").replace("$5\r\nfence\r\n", ""))
    }

    fn read_through(&mut self, end: &str) -> Result<String> {
        let (mut bytes, mut byte) = (Vec::new(), [0]);
        while !bytes.ends_with(end.as_bytes()) {
            self.0.read_exact(&mut byte)?;
            bytes.extend(byte);
        }
        Ok(String::from_utf8(bytes)?)
    }
}

/// What each connection gets after each step.
fn play(address: SocketAddr, protocol: u8, script: &str) -> Result<Vec<String>> {
    let mut connections = [Raw::open(address, protocol)?, Raw::open(address, protocol)?, Raw::open(address, protocol)?];
    let id = connections[2].run("CLIENT ID")?;
    let play_step = |step: &str| {
        let numbered = step.split_once(' ').and_then(|(number, rest)| Some((number.parse().ok()?, rest)));
        let (number, pipeline): (usize, _) = numbered.unwrap_or((0, step));
        let own = connections[number].run(&pipeline.replace("#2", id[1..].trim()))?;
        let others = connections.iter_mut().map(|it| it.run("")).collect::<Result<Vec<_>>>()?;
        Ok(format!("{step}: {own:?} {others:?}"))
    };
    script.split("; ").map(play_step).collect()
}

fn compare(ours: &[String], theirs: &[String]) -> Result<()> {
    let wrong = ours.iter().zip(theirs).filter(|(ours, theirs)| ours != theirs);
    let wrong: String = wrong.map(|(ours, theirs)| format!("\nedkv   {ours}\nValkey {theirs}\n")).collect();
    ensure!(wrong.is_empty(), "{wrong}");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn messages_and_invalidations_are_valkeys() -> Result<()> {
    let (cluster, valkey) = start_both()?;
    let play_all = |address| {
        let plays = [2, 3].into_iter().flat_map(|protocol| SCRIPTS.iter().map(move |it| play(address, protocol, it)));
        plays.collect::<Result<Vec<_>>>().map(|plays| plays.concat())
    };
    compare(&play_all(cluster.node("a0").addresses().client)?, &play_all(valkey.address)?)
}

#[test]
#[ignore = "cargo xtask compat"]
fn keyspace_events_are_valkeys() -> Result<()> {
    let (cluster, valkey) = start_both()?;
    want_events(&cluster, "KEAn")?;
    valkey.call(&["CONFIG", "SET", "notify-keyspace-events", "KEAn"])?;
    let events = |address| -> Result<Vec<String>> {
        let (mut writer, mut subscriber) = (Raw::open(address, 2)?, Raw::open(address, 2)?);
        subscriber.run("PSUBSCRIBE __key*")?;
        let mut events_of = |write: &str| {
            // Events are in order only within a shard, so the key that marks the end has the same tag.
            writer.run(&format!("{write}|SET #end 1|DEL #end").replace('#', "{k}"))?;
            let events = subscriber.read_through("__keyevent@0__:del\r\n$6\r\n{k}end\r\n")?;
            let words =
                events.split("\r\n").filter(|it| !it.starts_with(['*', '$']) && !["pmessage", "__key*"].contains(it));
            Ok(format!("{write}: {:?}", Vec::from_iter(words.take_while(|it| !it.ends_with(":{k}end")))))
        };
        // Skips the events of the writes so far.
        events_of("PING")?;
        WRITES.split("; ").map(events_of).collect()
    };
    compare(&events(cluster.node("a0").addresses().client)?, &events(valkey.address)?)
}
