//! Verdicts, and the accumulator that the checks write to.

use std::fmt;

use serde::Serialize;

/// The number of violations that a verdict describes. The rest are only counted.
const MAX_EXAMPLE_COUNT: usize = 5;

/// A property that the checker gives a verdict on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Guarantee {
    G1,
    G2,
    G3,
    G4,
    G5,
    G6,
    G7,
    Funds,
    Answers,
}

const DESCRIPTIONS: [(Guarantee, &str); 9] = [
    (Guarantee::G1, "G1 messages are delivered once, in order"),
    (Guarantee::G2, "G2 no name is reused"),
    (Guarantee::G3, "G3 an upgrade rejects only its own promises"),
    (Guarantee::G4, "G4 an upgrade is atomic"),
    (Guarantee::G5, "G5 an upgrade drops and reorders nothing"),
    (Guarantee::G6, "G6 only termination looks like termination"),
    (Guarantee::G7, "G7 references cannot be forged"),
    (Guarantee::Funds, "Funds are conserved"),
    (Guarantee::Answers, "Every answer is correct"),
];

impl Guarantee {
    pub fn get_description(self) -> &'static str {
        DESCRIPTIONS[self as usize].1
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Passed,
    Violated,
    /// The history holds no observation that could have shown a violation.
    NotExercised,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Verdict {
    pub guarantee: Guarantee,
    pub status: Status,
    pub observation_count: u64,
    pub violation_count: u64,
    /// Descriptions of the first violations found.
    pub examples: Vec<String>,
}

/// One verdict for each [`Guarantee`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct CheckReport {
    pub event_count: u64,
    pub verdicts: Vec<Verdict>,
}

impl CheckReport {
    pub fn get_violation_count(&self) -> u64 {
        self.verdicts.iter().map(|verdict| verdict.violation_count).sum()
    }

    pub fn get_verdict(&self, guarantee: Guarantee) -> &Verdict {
        &self.verdicts[guarantee as usize]
    }
}

impl fmt::Display for CheckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for verdict in &self.verdicts {
            let Verdict { observation_count, violation_count, .. } = verdict;
            write!(formatter, "  {:<46}", verdict.guarantee.get_description())?;
            match verdict.status {
                Status::Passed => writeln!(formatter, "passed ({observation_count} observations)"),
                Status::NotExercised => writeln!(formatter, "not exercised"),
                Status::Violated => writeln!(formatter, "VIOLATED ({violation_count} violations)"),
            }?;
            for example in &verdict.examples {
                // A description can contain text from a component or from an untrusted file.
                writeln!(formatter, "      {}", example.escape_debug())?;
            }
        }
        Ok(())
    }
}

/// The verdicts under construction.
pub(crate) struct Findings([Verdict; DESCRIPTIONS.len()]);

impl Default for Findings {
    fn default() -> Self {
        Self(DESCRIPTIONS.map(|(guarantee, _)| Verdict {
            guarantee,
            status: Status::NotExercised,
            observation_count: 0,
            violation_count: 0,
            examples: Vec::new(),
        }))
    }
}

impl Findings {
    /// Counts observations that could have shown a violation of `guarantee`.
    pub fn add_evidence(&mut self, guarantee: Guarantee, count: u64) {
        let verdict = &mut self.0[guarantee as usize];
        verdict.observation_count = verdict.observation_count.saturating_add(count);
        if count > 0 && verdict.status == Status::NotExercised {
            verdict.status = Status::Passed;
        }
    }

    /// Adds a violation unless `holds`. Adds no evidence.
    pub fn require(
        &mut self,
        guarantee: Guarantee,
        holds: bool,
        describe: impl FnOnce() -> String,
    ) {
        if holds {
            return;
        }
        let verdict = &mut self.0[guarantee as usize];
        verdict.status = Status::Violated;
        verdict.violation_count += 1;
        if verdict.examples.len() < MAX_EXAMPLE_COUNT {
            verdict.examples.push(describe());
        }
    }

    /// Counts one observation, which is a violation unless `holds`.
    pub fn check(&mut self, guarantee: Guarantee, holds: bool, describe: impl FnOnce() -> String) {
        self.add_evidence(guarantee, 1);
        self.require(guarantee, holds, describe);
    }

    pub fn into_report(self, event_count: u64) -> CheckReport {
        CheckReport { event_count, verdicts: self.0.into() }
    }
}
