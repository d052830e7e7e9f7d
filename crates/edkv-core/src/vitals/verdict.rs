//! When a node steps aside, and when it returns.
//!
//! Some faults show only under a leader's load, so a return is also a trial. After each relapse the node stays away for
//! twice as long. All counts are of readings, which are a lease apart.

use edkv_cluster::StepAside;

use super::Symptom;

/// A node steps aside after so many sick readings in a row: 1 s by default. Fewer are a hiccup.
const PATIENCE: u32 = 5;
/// The same while its writers wait, or in a relapse.
const SHORT_PATIENCE: u32 = 3;
/// It returns after so many sound readings, doubled for each relapse.
const RECOVERY: u32 = 10;
/// The most doublings, and (below) the most for a fault that a follower may not show.
const MOST_DOUBLINGS: u32 = 2;
const MOST_BLIND_DOUBLINGS: u32 = 4;
/// A spell is no relapse if the node has led for so many readings since the last.
const CURED: u32 = 300;

#[derive(Default)]
pub(super) struct Verdict {
    aside_for: Option<Symptom>,
    /// How many readings have contradicted the verdict since it was last confirmed.
    run: u32,
    /// While the node is aside, the sick readings in a row.
    setbacks: u32,
    /// The spells since the node was last cured, and (below) in all.
    recent_spells: u32,
    spells: u64,
    /// For how many readings the node has led since its last spell.
    has_led_for: u32,
}

impl Verdict {
    pub(super) fn aside_for(&self) -> Option<Symptom> {
        self.aside_for
    }

    pub(super) fn spells(&self) -> u64 {
        self.spells
    }

    /// Whether the node may be about to step aside.
    pub(super) fn is_suspect(&self) -> bool {
        self.aside_for.is_none() && self.run > 0
    }

    /// Takes the `symptom` of one reading, from which the peers are free.
    pub(super) fn review(&mut self, symptom: Option<Symptom>, has_backlog: bool, is_leading: bool, policy: StepAside) {
        if policy == StepAside::Never {
            self.start_afresh();
        } else if self.aside_for.is_some() {
            self.review_return(symptom.is_none());
        } else {
            // A node that leads nothing may only be busy catching up.
            self.review_leaving(symptom.filter(|_| is_leading), has_backlog);
            self.has_led_for = self.has_led_for.saturating_add(u32::from(is_leading));
            if self.has_led_for >= CURED {
                self.recent_spells = 0;
            }
        }
    }

    fn review_leaving(&mut self, symptom: Option<Symptom>, has_backlog: bool) {
        self.run = if symptom.is_some() { self.run + 1 } else { 0 };
        let patience = match has_backlog || self.recent_spells > 0 {
            _ if mutant::on("step-aside-for-a-hiccup") => 1,
            true => SHORT_PATIENCE,
            false => PATIENCE,
        };
        if self.run >= patience {
            let (recent_spells, spells) = (self.recent_spells.saturating_add(1), self.spells + 1);
            *self = Self { aside_for: symptom, recent_spells, spells, ..Self::default() };
        }
    }

    fn review_return(&mut self, is_sound: bool) {
        // On a noisy machine, a long row of sound readings might never come. So a hiccup only costs its own readings.
        if is_sound || mutant::on("return-while-sick") {
            (self.run, self.setbacks) = (self.run + 1, 0);
        } else {
            self.setbacks = self.setbacks.saturating_add(1);
            self.run = if self.setbacks < SHORT_PATIENCE { self.run } else { 0 };
        }
        let is_blind = matches!(self.aside_for, Some(Symptom::Crowded | Symptom::Loss));
        let most = if is_blind { MOST_BLIND_DOUBLINGS } else { MOST_DOUBLINGS };
        if self.run >= RECOVERY << (self.recent_spells - 1).min(most) {
            (self.aside_for, self.run) = (None, 0);
        }
    }

    /// Forgets every spell.
    pub(super) fn start_afresh(&mut self) {
        *self = Self { spells: self.spells, ..Self::default() };
    }
}
