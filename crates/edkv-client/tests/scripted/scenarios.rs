//! Runs `clients/scenarios.txt`, whose header describes the syntax. Set `SCENARIO` to part of a title to run only that
//! scenario.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::{sleep, timeout};

use crate::drivers::{Driver, Language, short};
use crate::fake::{Asked, Fake, PATIENCE, X, Y, Z};

const SCENARIOS: &str = include_str!("../../../../clients/scenarios.txt");
/// How long a call is watched to confirm that the call is waiting. On a busy machine the check may miss a bug, but
/// cannot fail wrongly.
const A_WHILE: Duration = Duration::from_millis(200);

#[tokio::test]
#[ignore = "cargo xtask slow"]
async fn the_rust_client_passes_every_scenario() {
    play_all(Language::Rust).await;
}

#[tokio::test]
#[ignore = "cargo xtask compat"]
async fn the_python_client_passes_every_scenario() {
    play_all(Language::Python).await;
}

#[tokio::test]
#[ignore = "cargo xtask compat"]
async fn the_python_client_passes_every_scenario_with_asyncio() {
    play_all(Language::Asyncio).await;
}

async fn play_all(language: Language) {
    let (wanted, mut failed) = (std::env::var("SCENARIO").unwrap_or_default(), Vec::new());
    for scenario in SCENARIOS.split("\n== ").skip(1) {
        let (title, steps) = scenario.split_once('\n').unwrap();
        if title.contains(&wanted) && tokio::spawn(play(language, title, steps)).await.is_err() {
            failed.push(title);
        }
    }
    assert!(failed.is_empty(), "the {language:?} client failed {failed:#?}");
}

async fn play(language: Language, title: &str, steps: &str) {
    let key = |word| [("X", X), ("Y", Y), ("Z", Z)].into_iter().find(|it| it.0 == word).map_or(word, |it| it.1);
    let steps = steps.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
    let steps: Vec<Vec<_>> = steps.map(|line| line.split(' ').map(key).collect()).collect();
    let mut steps = steps.into_iter().peekable();
    let given = steps.next_if(|words| words[0] == "with").unwrap_or_default();

    println!("== {title}");
    let mut player = Player::new(language, &given).await;
    for words in steps {
        println!("{}", words.join(" "));
        timeout(PATIENCE, player.step(&words)).await.expect("that step never ended");
    }
    player.unexpected.extend(std::iter::from_fn(|| player.fake.try_next()));
    let unexpected: Vec<_> = player.unexpected.iter().map(|asked| (&asked.node, &asked.args)).collect();
    assert!(unexpected.is_empty(), "the client also sent {unexpected:?}");
}

struct Player {
    language: Language,
    options: BTreeMap<String, String>,
    fake: Fake,
    began: Instant,
    /// The client connects at its first call, so earlier steps can set up the cluster.
    client: Option<(Driver, UnboundedReceiver<String>)>,
    /// The driver's output lines that no step has consumed yet.
    said: Vec<String>,
    /// How many calls have each name.
    calls: BTreeMap<String, usize>,
    /// The requests that no step has consumed yet.
    unexpected: Vec<Asked>,
    unanswered: BTreeMap<String, Asked>,
}

impl Player {
    async fn new(language: Language, given: &[&str]) -> Self {
        let times =
            ["timeout", "reply_timeout", "suspect_after"].map(|name| (name, (2 * PATIENCE).as_secs().to_string()));
        let given = given.iter().filter_map(|word| word.split_once('='));
        let others = [("shards", "2"), ("seeds", "c")].into_iter().chain(given);
        let options = times.into_iter().chain(others.map(|(name, value)| (name, value.to_owned())));
        let mut options: BTreeMap<_, _> = options.map(|(name, value)| (name.to_owned(), value)).collect();

        let fake = Fake::start(options.remove("shards").unwrap().parse().unwrap()).await;
        if options["seeds"].contains('d') {
            fake.add_node("d").await;
        }
        options.remove("down").iter().flat_map(|nodes| nodes.split(',')).for_each(|node| fake.take_down(node));
        let name = fake.add_name().await;
        let address = |node: &str| if node == "name" { name.clone() } else { fake.address(node) };
        for (_, nodes) in options.iter_mut().filter(|(name, _)| ["seeds", "dial"].contains(&name.as_str())) {
            *nodes = nodes.split(',').map(address).collect::<Vec<_>>().join(",");
        }
        let (said, calls, unexpected, unanswered) = Default::default();
        Self { language, options, fake, began: Instant::now(), client: None, said, calls, unexpected, unanswered }
    }

    async fn step(&mut self, words: &[&str]) {
        match *words {
            ["elect", shard, node] => self.fake.elect(shard.parse().unwrap(), node),
            ["depose", shard] => self.fake.depose(shard.parse().unwrap()),
            ["add", node] => self.fake.add_node(node).await,
            ["pause", node] => self.fake.pause(node),
            ["crash", node] => self.fake.crash(node),
            ["sleep", seconds] => sleep(Duration::from_secs_f64(seconds.parse().unwrap())).await,
            ["maps", most] => {
                let (maps, seconds) = (self.fake.whole_maps(), self.began.elapsed().as_secs() as usize + 1);
                assert!(maps <= most.parse::<usize>().unwrap() * seconds, "{maps} whole maps in {seconds} s");
            }
            ["always", command, "->", ref reply @ ..] => self.fake.always(command, &reply.join(" ")),
            [name, count, "x", ref call @ ..] => self.begin(name, count.parse().unwrap(), call).await,
            [name, ref call @ ..] if name.ends_with(':') => self.begin(name, 1, call).await,
            [name, "is", ref expected @ ..] => {
                for _ in 0..self.calls[name] {
                    assert_eq!(self.hear(name, false).await, expected.join(" "));
                }
            }
            [name, "waits"] => assert_eq!(timeout(A_WHILE, self.hear(name, false)).await.ok(), None),
            [node, "gets", ref request @ .., "as", name] => {
                let asked = self.receive(node, request).await;
                self.unanswered.insert(name.to_owned(), asked);
            }
            [node, "gets", ref rest @ ..] => {
                let arrow = rest.iter().position(|&word| word == "->").expect("a reply or a name");
                let asked = self.receive(node, &rest[..arrow]).await;
                self.answer(asked, &rest[arrow + 1..]);
            }
            [name, "->", ref reply @ ..] => {
                let asked = self.unanswered.remove(name).expect("a request of that name");
                self.answer(asked, reply);
            }
            _ => panic!("there is no such step"),
        }
    }

    async fn begin(&mut self, label: &str, count: usize, call: &[&str]) {
        let name = label.trim_end_matches(':');
        if self.client.is_none() {
            let (sender, said) = unbounded_channel();
            self.client = Some((Driver::connect(self.language, &self.options, sender).await, said));
        }
        self.calls.insert(name.to_owned(), count);
        for _ in 0..count {
            self.client.as_mut().unwrap().0.begin(name, call);
            self.hear(name, true).await;
        }
    }

    /// Waits until a call of this name has begun (if `has_begun`) or ended, and returns the outcome.
    async fn hear(&mut self, name: &str, has_begun: bool) -> String {
        let is_wanted =
            |line: &String| line.split_once(' ').is_some_and(|it| it.0 == name && (it.1 == "began") == has_begun);
        loop {
            if let Some(place) = self.said.iter().position(is_wanted) {
                return self.said.remove(place)[name.len() + 1..].to_owned();
            }
            self.said.push(self.client.as_mut().unwrap().1.recv().await.expect("the driver has ended"));
        }
    }

    async fn receive(&mut self, node: &str, request: &[&str]) -> Asked {
        let fits = |(&word, arg): (&&str, &String)| {
            let is_same_number = word.parse::<f64>().is_ok_and(|number| arg.parse() == Ok(number));
            word == "*" || is_same_number || arg.parse().map_or(arg.clone(), short) == word
        };
        let is_wanted = |asked: &Asked| {
            asked.node == node && asked.args.len() >= request.len() && request.iter().zip(&asked.args).all(fits)
        };
        loop {
            if let Some(place) = self.unexpected.iter().position(is_wanted) {
                return self.unexpected.remove(place);
            }
            let asked = self.fake.next().await;
            println!("    ({} has {:?})", asked.node, asked.args);
            self.unexpected.push(asked);
        }
    }

    fn answer(&self, asked: Asked, reply: &[&str]) {
        let address = |word: &&str| word.strip_prefix('@').map_or(word.to_string(), |node| self.fake.address(node));
        match reply {
            ["hang", "up"] => drop(asked),
            ["[", ..] | ["nil"] => asked.raw(resp(&mut reply.iter()).expect("a whole reply").as_bytes()),
            [receipt] if receipt.starts_with(char::is_numeric) => asked.succeed(receipt),
            _ => asked.raw((reply.iter().map(address).collect::<Vec<_>>().join(" ") + "\r\n").as_bytes()),
        }
    }
}

/// Encodes the next reply in `words`. Gives `None` at the end of an array.
fn resp(words: &mut std::slice::Iter<&str>) -> Option<String> {
    Some(match *words.next()? {
        "]" => return None,
        "[" => {
            let items: Vec<_> = std::iter::from_fn(|| resp(words)).collect();
            format!("*{}\r\n{}", items.len(), items.concat())
        }
        "nil" => "$-1\r\n".to_owned(),
        line if line.starts_with([':', '+']) || line == "-WRONGTYPE" => format!("{line}\r\n"),
        bulk => format!("${}\r\n{bulk}\r\n", bulk.len()),
    })
}
