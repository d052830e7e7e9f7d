//! Lists, sets and streams.

pub(crate) mod against_valkey;
mod bounds;
mod claims;
mod groups;
mod ids;
mod replication;

use fastrand::Rng;

use crate::grammar::Grammar;

const GRAMMAR: Grammar = Grammar {
    templates: &[
        ("lpush rpush lpushx rpushx", "$list $value ?$value ?$value"),
        ("lpop rpop", "$list ?$rank"),
        ("llen type", "$list"),
        ("lindex", "$list $rank"),
        ("lset lrem", "$list $rank $value"),
        ("lrange ltrim", "$list $rank $rank"),
        ("linsert", "$list $side $value $value"),
        ("lpos", "$list $value ?$find ?$find ?$find"),
        ("lmove", "$list $list $end $end"),
        ("blmove", "$list $list $end $end $seconds"),
        ("rpoplpush", "$list $list"),
        ("brpoplpush", "$list $list $seconds"),
        ("blpop brpop", "$list ?$list $seconds"),
        ("lmpop", "$lists $end ?$count"),
        ("blmpop", "$seconds $lists $end ?$count"),
        ("bzpopmin bzpopmax", "?$list z $seconds"),
        ("bzmpop", "$seconds 2 $list z MIN ?$count"),
        ("sadd srem smismember", "$set $value ?$value ?$value"),
        ("scard smembers", "$set"),
        ("sismember", "$set $value"),
        ("smove", "$set $set $value"),
        ("sunion sinter sdiff", "$set ?$set ?$set"),
        ("sunionstore sinterstore sdiffstore", "$set $set ?$set ?$set"),
        ("zunion zinter zdiff", "2 $set z WITHSCORES"),
        ("sintercard", "$sets ?$most"),
        ("sscan", "one 0 ?$match ?$count"),
        ("spop srandmember", "one ?$rank"),
        ("xadd xadd xadd", "$stream ?NOMKSTREAM ?$trim $new $value $value ?$field"),
        ("xtrim", "$stream $trim"),
        ("xlen", "$stream"),
        ("xdel", "$stream $id ?$id"),
        ("xrange", "$stream $from $to ?$count"),
        ("xrevrange", "$stream $to $from ?$count"),
        ("xsetid", "$stream $id ?$counter ?$counter"),
        ("xread", "?$count ?$block STREAMS $reads"),
        ("xreadgroup", "GROUP $group $consumer ?$count ?$block ?NOACK STREAMS $deliveries"),
        ("xreadgroup", "GROUP $group $consumer ?$count STREAMS $stream >"),
        ("xgroup", "create $stream $group $start ?MKSTREAM ?$read"),
        ("xgroup", "setid $stream $group $start ?$read"),
        ("xgroup", "$manage"),
        ("xack", "$stream $group $id ?$id ?$id"),
        ("xpending", "$stream $group"),
        ("xpending", "$stream $group ?$idle $from $to $rank ?$consumer"),
        ("xclaim", "$stream $group $consumer $age $id ?$id ?$claim ?$claim ?$claim"),
        ("xautoclaim", "$stream $group $consumer $age $from ?$count ?JUSTID"),
        ("xinfo", "$info"),
    ],
    choices: &[
        ("$list", "l|l|l|l|m|m|missing|text"),
        ("$lists", "1 $list|2 $list $list|0|9 l"),
        ("$set", "s|s|s|t|t|u|text"),
        ("$sets", "1 $set|2 $set $set|3 $set $set $set|0|9 s"),
        ("$stream", "x|x|x|x|x|x|y|y|text"),
        ("$value", "a|a|b|b|c|d|7||v3|v40"),
        ("$field", "$value $value"),
        ("$rank", "0|0|1|1|2|3|9|70|-1|-1|-2|-9|-70"),
        ("$side", "BEFORE|after"),
        ("$end", "LEFT|right"),
        ("$find", "RANK $rank|COUNT $rank|MAXLEN $rank"),
        ("$seconds", "0|0|1|1|0.01|0.01|1.5|-1|1e30|x"),
        ("$count", "COUNT $rank|COUNT 2"),
        ("$most", "LIMIT $rank"),
        ("$match", "MATCH *|MATCH [a-b]"),
        ("$ms", "1|2|3|4|5|6|7|8|9|30|200"),
        ("$id", "$ms|$ms|$ms|$ms|$ms|$ms|$ms|2-1|9-1|9-2|0|18446744073709551615-18446744073709551615|1-x|-"),
        ("$new", "$id|9-*|200-*|200-*|200-*|0-*"),
        ("$from", "-|-|$id|($id"),
        ("$to", "+|+|$id|($id"),
        (
            "$trim",
            "MAXLEN $rank|MAXLEN = $rank|MINID $id|MINID = $id|MAXLEN ~ 500 LIMIT $rank|MAXLEN 3 LIMIT 2|LIMIT $rank",
        ),
        ("$counter", "ENTRIESADDED $rank|MAXDELETEDID $id"),
        ("$block", "BLOCK $rank"),
        ("$after", "$id|$id|$|+|>"),
        ("$reads", "$stream $after|$stream $stream $after $after"),
        ("$next", ">|>|>|0|0|$after"),
        ("$deliveries", "$stream $next|$stream $stream $next $next"),
        ("$group", "g|g|g|g|h"),
        ("$consumer", "c1|c1|c2|c3"),
        ("$start", "0|0|$|$id"),
        ("$read", "ENTRIESREAD $rank"),
        ("$manage", "destroy $stream h|createconsumer $stream $group $consumer|delconsumer $stream $group $consumer"),
        ("$age", "0|0|0|-1|1000000|x"),
        ("$idle", "IDLE $age"),
        ("$claim", "FORCE|JUSTID|IDLE 5000000|TIME 1700000000000|RETRYCOUNT $rank|LASTID $id"),
        ("$info", "stream $stream|stream $stream FULL ?$count|groups $stream|groups $stream|consumers $stream $group"),
    ],
    mistakes: "nonsense|COUNT|LIMIT|STREAMS|MAXLEN|-9223372036854775808|9223372036854775807",
};

/// Commands that make the keys of [`GRAMMAR`] anew: small and packed, or with some levels of index.
fn setup(random: &mut Rng) -> Vec<String> {
    let size = *random.choice(&[0, 0, 0, 0, 25, 130, 150]).unwrap();
    let many: String = (0..size).map(|n| format!(" v{n}")).collect();
    let lines = [
        "del l m missing s t u x y z one".to_owned(),
        "set text 1".into(),
        format!("rpush l $value $value{many} $value $value"),
        format!("sadd s $value $value $value{many}"),
        "sadd t $value $value".into(),
        "sadd one $value".into(),
        "zadd z 1 a 2.5 b 3 c".into(),
    ];
    let entries = (1..6 + size).map(|ms| format!("xadd x {ms} $field"));
    let group = ["xgroup create x g 0".into(), format!("xreadgroup GROUP g c1 COUNT {} STREAMS x >", 2 + size / 2)];
    lines.into_iter().chain(entries).chain(group).map(|line| GRAMMAR.expand(&line, random)).collect()
}
