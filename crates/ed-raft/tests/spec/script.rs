//! The language of the scripts. A block of commands is followed by `---` and the expected output, or `ok` for none.
//!
//! Hosts are called `a`, `b`, `c`. The lease is 200 ms and the heartbeat 25 ms. After each command, all packets are
//! delivered and all writes complete, unless they are held or stalled. No host campaigns unless a command allows it.
//! Every change of leader, snapshot installation and sync result is printed as it happens.
//!
//! Write a new script's expected output *before* running it. `UPDATE_GOLDENFILES=1` overwrites that with the real
//! output.

use std::error::Error;
use std::time::Duration;

use ed_raft::{Change, ChangeError, Index, NodeId, Receipt, Replica, RoleName, Stored, Time};
use goldenscript::{Command, Context, Runner};

use crate::group::{Group, WaitingSync};
use crate::host::{Packet, Process};
use crate::network::{Filter, is_a, kind_named};
use crate::show;

impl Runner for Group {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> Result<String, Box<dyn Error>> {
        let mut arguments = command.consume_args();
        let words: Vec<&str> = std::iter::successors(Some(&*command.name), |_| arguments.next_pos()).collect();
        arguments.reject_next()?;
        Ok(self.obey(&words).ok_or("no such command")?)
    }
}

/// The commands, by topic. Each function returns whether it recognised the command.
impl Group {
    /// Runs one command, and returns its output.
    pub(crate) fn obey(&mut self, words: &[&str]) -> Option<String> {
        let vocabularies = [Self::story, Self::client, Self::operator, Self::network, Self::machine, Self::show];
        vocabularies.iter().any(|obey| obey(self, words)).then(|| {
            self.come_to_rest();
            std::mem::take(&mut self.story).join("\n")
        })
    }

    fn story(&mut self, words: &[&str]) -> bool {
        match words {
            ["set", "window_age", limit] => self.config.window.age = span(limit),
            ["set", "window_entries", limit] => self.config.window.entries = number(limit),
            ["set", "window_bytes", limit] => self.config.window.bytes = number(limit),
            ["set", "write_off_after", time] => self.config.write_off_after = (*time != "off").then(|| span(time)),
            ["set", "trusts_disks", state] => {
                self.config.trusts_disks = *state == "on";
                for host in self.hosts.values_mut() {
                    host.config.trusts_disks = self.config.trusts_disks;
                    let config = host.config.clone();
                    host.call(|replica, _| replica.configure(config));
                }
            }
            ["set", "tie_break", bits] => self.config.tie_break = number(bits) as u32,
            ["set", "batch_bytes", limit] => self.config.batch_bytes = number(limit),
            ["set", "in_flight_bytes", limit] => self.config.in_flight_bytes = number(limit),
            ["set", "buffer_bytes", limit] => self.config.buffer_bytes = number(limit),
            // A group that is up and running. The first member leads term 1.
            ["group", members @ ..] => self.establish(&ids(members).collect::<Vec<_>>()),
            // New machines: a group's first members, or one with an empty disk that waits to be added.
            ["create", members @ ..] => self.create(&ids(members).collect::<Vec<_>>()),
            ["join", host] => self.add_host(id(host), Stored::default()),
            // Time passes until the host has won its pre-vote, or its election.
            ["nominate", host] => self.campaign(id(host), RoleName::Candidate),
            ["elect", host] => self.campaign(id(host), RoleName::Leader),
            ["wait", time] => self.wait(span(time), |_| false),
            ["wait", time, "campaigning", hosts @ ..] => self.wait(span(time), |id| ids(hosts).any(|host| host == id)),
            _ => return false,
        }
        true
    }

    fn client(&mut self, words: &[&str]) -> bool {
        match words {
            ["put", values @ .., "at", host] => values.iter().for_each(|value| self.put(value, id(host))),
            ["get", "at", host] => {
                let answer =
                    self.hosts[&id(host)].get().map(|values| format!("{host} reads {}", show::values(&values)));
                self.story.push(answer.unwrap_or_else(|refusal| format!("{host} refuses: {refusal}")));
            }
            ["sync", "at", host] => self.sync(id(host), None),
            ["sync", "at", host, "from", value] => self.sync(id(host), Some(self.receipts[*value])),
            [attitude @ ("ignore" | "heed"), "syncs"] => self.ignores_syncs = *attitude == "ignore",
            ["fate", values @ .., "at", host] => {
                let committed_meta = self.replica(id(host)).committed_meta();
                let fate =
                    |value: &&str| format!("{value} is {}", show::fate(committed_meta.fate(self.receipts[*value])));
                self.story.push(values.iter().map(fate).collect::<Vec<_>>().join(", "));
            }
            ["forge", forgery, "from", value, "with", "index", index] => {
                let receipt = Receipt { index: Index(number(index)), ..self.receipts[*value] };
                self.receipts.insert((*forgery).to_owned(), receipt);
            }
            _ => return false,
        }
        true
    }

    fn operator(&mut self, words: &[&str]) -> bool {
        let change = |change| move |replica: &mut Replica, now| replica.change(now, change);
        match words {
            ["hand", "over", "from", host, "to", to] => {
                self.ask(host, |replica, now| replica.succession().hand_over(now, id(to)))
            }
            ["set", setting @ ("lease" | "heartbeat"), value, "at", hosts @ ..] => {
                for id in ids(hosts) {
                    let host = self.host(id);
                    *(if *setting == "lease" { &mut host.config.lease } else { &mut host.config.heartbeat }) =
                        span(value);
                    let config = host.config.clone();
                    host.call(|replica, _| replica.configure(config));
                }
            }
            ["step_down", host] => _ = self.host(id(host)).call(Replica::step_down),
            ["set_leaving", host] => _ = self.host(id(host)).call(|replica, _| replica.hints().set_host_leaving(true)),
            ["share_a_stall", host] => _ = self.host(id(host)).call(|replica, now| replica.hints().share_a_stall(now)),
            ["note_link_wait", wait, "at", host] => {
                self.host(id(host))
                    .call(|it, now| it.hints().note_link_wait(now, Time::ZERO + (now - Time::ZERO - span(wait))));
            }
            ["note_absence", "of", member, "for", time, "at", host] => {
                self.host(id(host))
                    .call(|it, now| it.note_absence(id(member), Time::ZERO + (now - Time::ZERO - span(time))));
            }
            ["prepare", "the", "reboot", "of", member, "at", host] => {
                let is_ready = self.host(id(host)).call(|it, now| it.prepare_reboot(now, id(member))) == Some(true);
                self.story.push(format!("{member} {}", if is_ready { "may reboot" } else { "must wait" }));
            }
            ["retire", host] => _ = self.host(id(host)).call(|replica, _| replica.succession().retire()),
            ["add", member, "at", host] => self.ask(host, change(Change::Add(id(member)))),
            ["promote", member, "at", host] => self.ask(host, change(Change::Promote(id(member)))),
            ["share", "the", "vote", "of", voter, "with", member, "at", host] => {
                self.ask(host, change(Change::Share(id(member), id(voter))))
            }
            ["demote", member, "at", host] => self.ask(host, change(Change::Demote(id(member)))),
            ["remove", member, "at", host] => self.ask(host, change(Change::Remove(id(member)))),
            ["store", "the", "floor", "of", leader] => self.floor = self.replica(id(leader)).last_change(),
            ["tell", host, "the", "floor"] => {
                let floor = self.floor;
                self.host(id(host)).call(|replica, now| replica.set_floor(now, floor));
            }
            ["lag", member, "at", host] => {
                let lag = self.replica(id(host)).peers().lag(id(member)).expect("the host leads that member");
                self.story.push(format!("{member} is known to lack {lag} of the committed entries"));
            }
            ["limit", member, "to", bytes, "at", host] => {
                self.host(id(host))
                    .call(|replica, _| replica.catch_up().limit_in_flight(id(member), Some(number(bytes)), None));
            }
            ["unlimit", member, "at", host] => {
                self.host(id(host)).call(|replica, _| replica.catch_up().limit_in_flight(id(member), None, None));
            }
            ["received", bytes, "at", host] => {
                _ = self.host(id(host)).call(|it, _| it.hints().note_received(number(bytes)))
            }
            ["abandon", "snapshot", "from", host, "to", to] => {
                self.host(id(host)).call(|replica, _| replica.catch_up().abandon_snapshot(id(to)));
            }
            _ => return false,
        }
        true
    }

    fn network(&mut self, words: &[&str]) -> bool {
        let network = &mut self.network;
        match words {
            ["partition", side @ ..] => {
                for other in self.hosts.keys().copied().filter(|other| ids(side).all(|id| id != *other)) {
                    let links = ids(side).flat_map(|id| [(id, other), (other, id)]);
                    network.losing.extend(links.map(|link| Filter { kind: "messages", link }));
                }
            }
            ["lose", kind, "from", from, "to", to @ ..] => network.losing.extend(filters(kind, from, to)),
            ["hold", kind, "from", from, "to", to @ ..] => network.holding.extend(filters(kind, from, to)),
            ["deliver", kind, "from", from, "to", to @ ..] => filters(kind, from, to).for_each(|f| network.deliver(f)),
            ["trickle", kind, "from", from, "to", to @ ..] => filters(kind, from, to).for_each(|f| network.trickle(f)),
            // Stops losing and holding packets. Packets already held stay held.
            ["heal"] => (network.losing, network.holding) = Default::default(),
            ["held", kind] => {
                let kind = kind_named(kind);
                self.story.extend(network.held.iter().filter(|packet| is_a(kind, packet)).map(show::packet));
            }
            _ => return false,
        }
        true
    }

    fn machine(&mut self, words: &[&str]) -> bool {
        let [verb, hosts @ ..] = words else { return false };
        let obey: fn(&mut Self, NodeId) = match *verb {
            "start" => |group, id| group.host(id).start(),
            "crash" => |group, id| group.host(id).crash(),
            // The host crashes, and its death notice is sent.
            "kill" => |group, id| {
                let notice = group.replica(id).death_notice();
                group.host(id).crash();
                notice.into_iter().for_each(|message| group.network.send(Packet::Message(message)));
            },
            "power_off" => |group, id| group.host(id).power_off(),
            "wipe" => |group, id| group.host(id).wipe(),
            "damage" => |group, id| group.host(id).damage(),
            "stall_disk" => |group, id| group.host(id).stalled = true,
            "flush_one_write" => |group, id| assert!(group.host(id).flush_one(), "no write is under way"),
            "free_disk" => |group, id| group.host(id).stalled = false,
            "pause" => |group, id| _ = group.paused.insert(id, Vec::new()),
            "resume" => Self::resume,
            "fall_behind" => |group, id| _ = group.behind.insert(id),
            "keep_up" => |group, id| _ = group.behind.remove(&id),
            "stop_clock" => |group, id| _ = group.stopped_clocks.insert(id),
            "start_clock" => |group, id| _ = group.stopped_clocks.remove(&id),
            "save" => |group, id| _ = group.saved.insert(id, group.hosts[&id].clone()),
            // Restores the saved disk but keeps the later freshness marker, which reveals the loss.
            "roll_back" => |group, id| {
                let disk = group.saved[&id].disk.clone();
                group.host(id).damage();
                group.host(id).disk = disk;
            },
            // Restores the saved disk alone, or (below) together with its freshness marker.
            "restore_disk" => |group, id| {
                group.host(id).power_off();
                group.host(id).disk = group.saved[&id].disk.clone();
            },
            "restore_machine" => |group, id| {
                let saved = group.saved[&id].clone();
                let host = group.host(id);
                host.crash();
                (host.disk, host.disk_incarnation) = (saved.disk, saved.disk_incarnation);
            },
            // Restores the running process too. Its clock is brought forward.
            "restore_memory" => |group, id| {
                let (saved, clock) = (group.saved[&id].clone(), group.hosts[&id].clock);
                *group.host(id) = saved;
                group.host(id).clock = clock;
            },
            _ => return false,
        };
        ids(hosts).for_each(|id| obey(self, id));
        true
    }

    fn show(&mut self, words: &[&str]) -> bool {
        let [topic, hosts @ ..] = words else { return false };
        for host in ids(hosts).map(|id| &self.hosts[&id]) {
            let running = |show: fn(&Process) -> String| host.process.as_ref().map_or("down".to_owned(), show);
            let text = match *topic {
                "status" => running(show::status),
                "log" => running(show::log),
                "epochs" => running(show::epochs),
                "membership" => running(show::membership),
                "shutdown" => show::shutdown(self.replica(host.id), host.clock).to_owned(),
                "disk" => show::disk(host),
                "redirect" => show::redirection(host),
                _ => return false,
            };
            self.story.push(format!("{}: {text}", show::name(host.id)));
        }
        !hosts.is_empty()
    }
}

/// Requests. They print only a refusal or a delay.
impl Group {
    fn put(&mut self, value: &str, at: NodeId) {
        match self.host(at).put(value) {
            Ok(receipt) => _ = self.receipts.insert(value.to_owned(), receipt),
            Err(refusal) => self.story.push(format!("{} refuses {value}: {refusal}", show::name(at))),
        }
    }

    fn sync(&mut self, at: NodeId, from: Option<Receipt>) {
        match self.host(at).call(|replica, _| replica.barrier()).expect("the host is running") {
            Err(refusal) => self.story.push(format!("{} refuses: {refusal}", show::name(at))),
            Ok(barrier) => {
                self.syncs.push(WaitingSync { at, barrier, from });
                self.come_to_rest();
                if self.syncs.iter().any(|sync| sync.barrier == barrier) {
                    self.story.push(format!("the sync at {} waits", show::name(at)));
                }
            }
        }
    }

    fn ask(&mut self, host: &str, request: impl FnOnce(&mut Replica, Time) -> Result<(), ChangeError>) {
        if let Err(error) = self.host(id(host)).call(request).expect("the host is running") {
            self.story.push(format!("{host} refuses: {error}"));
        }
    }
}

fn id(name: &str) -> NodeId {
    let &[letter @ b'a'..=b'z'] = name.as_bytes() else { panic!("{name} is not the name of a host") };
    NodeId(u32::from(letter - b'a'))
}

fn ids(names: &[&str]) -> impl Iterator<Item = NodeId> {
    names.iter().map(|name| id(name))
}

fn filters(kind: &str, from: &str, to: &[&str]) -> impl Iterator<Item = Filter> {
    let kind = kind_named(kind);
    ids(to).map(move |to| Filter { kind, link: (id(from), to) })
}

fn number(word: &str) -> u64 {
    word.parse().expect("a number")
}

fn span(word: &str) -> Duration {
    humantime::parse_duration(word).expect("a span of time")
}
