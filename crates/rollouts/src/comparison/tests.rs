//! Simulated rollouts to 300 accounts with Zipf traffic. Run with `--no-capture` for the rates.

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

const ACCOUNT_COUNT: usize = 300;
const TRIAL_COUNT: u32 = 200;
/// The first canaries. The busiest tenth is upgraded last.
const CANARIES: std::ops::Range<usize> = 30..33;

#[derive(Clone, Copy)]
struct Scenario {
    /// Of all accounts in one soak.
    delivery_count: f64,
    /// The length of the counted time before the rollout, in soaks.
    earlier_length: f64,
    has_others: bool,
    /// Gives an account's failure rate, before the rollout and during it.
    choose_failure_rates: fn(&mut StdRng) -> [f64; 2],
    /// What the new version adds.
    extra_failure_rate: f64,
    slowdown: f64,
}

const GOOD: Scenario = Scenario {
    delivery_count: 6000.0,
    earlier_length: 4.0,
    has_others: true,
    choose_failure_rates: |_| [0.05; 2],
    extra_failure_rate: 0.0,
    slowdown: 1.0,
};

fn choose_empty_accounts(random: &mut StdRng) -> [f64; 2] {
    [if random.random_bool(0.1) { 1.0 } else { 0.01 }; 2]
}

/// One delivery in 50 takes 100 times as long.
fn simulate_deliveries(
    random: &mut StdRng,
    mean_count: f64,
    failure_rate: f64,
    cpu_ns: f64,
) -> MethodCounts {
    let (mut counts, mut time) = (MethodCounts::default(), 0.0);
    loop {
        time -= (1.0 - random.random::<f64>()).ln();
        if time > mean_count {
            return counts;
        }
        let factor = if random.random_bool(0.02) { 100.0 } else { random.random_range(0.5..1.5) };
        counts +=
            MethodCounts::from_delivery(random.random_bool(failure_rate), (cpu_ns * factor) as u64);
    }
}

/// Follows the driver's rule: checks during the soak, at its end, and for up to four soaks while inconclusive.
fn is_halted(scenario: Scenario, random: &mut StdRng) -> bool {
    let harmonic_sum: f64 = (1..=ACCOUNT_COUNT).map(|rank| 1.0 / rank as f64).sum();
    let mut accounts = Vec::from_iter((0..ACCOUNT_COUNT).map(|index| {
        let mean_count = scenario.delivery_count / harmonic_sum / (index + 1) as f64;
        let [earlier_rate, rate] = (scenario.choose_failure_rates)(random);
        // Accounts differ by up to a factor of 20.
        let cpu_ns = 5000.0 * 20_f64.powf(random.random());
        let earlier =
            simulate_deliveries(random, mean_count * scenario.earlier_length, earlier_rate, cpu_ns);
        let (rate, cpu_ns) = match CANARIES.contains(&index) {
            true => ((rate + scenario.extra_failure_rate).min(1.0), cpu_ns * scenario.slowdown),
            false => (rate, cpu_ns),
        };
        (History { earlier, ..History::default() }, mean_count / 4.0, rate, cpu_ns)
    }));
    for check_number in 1..=16 {
        for (history, mean_count, rate, cpu_ns) in &mut accounts {
            history.recent += simulate_deliveries(random, *mean_count, *rate, *cpu_ns);
        }
        let mut others = Vec::from_iter(accounts.iter().map(|account| account.0));
        let upgraded = Vec::from_iter(others.drain(CANARIES));
        others.retain(|_| scenario.has_others);
        let confidence = match check_number {
            ..4 => Confidence::Interim,
            4..16 => Confidence::Final,
            _ => Confidence::Expired,
        };
        match compare_method("debit", &upgraded, &others, &RolloutPlan::default(), confidence)
            .verdict
        {
            Verdict::MoreFailures | Verdict::Slower => return true,
            Verdict::Passed | Verdict::NoBaseline if check_number >= 4 => return false,
            _ => {}
        }
    }
    false
}

fn count_halts(name: &str, scenario: Scenario) -> u32 {
    let mut random = StdRng::seed_from_u64(1);
    let count = (0..TRIAL_COUNT).filter(|_| is_halted(scenario, &mut random)).count() as u32;
    println!("{name}: halt_count={count} of {TRIAL_COUNT}");
    count
}

#[test]
fn good_version_with_ordinary_errors_passes() {
    let empty = Scenario { choose_failure_rates: choose_empty_accounts, ..GOOD };
    let emptied =
        |random: &mut _| [choose_empty_accounts(random)[0], choose_empty_accounts(random)[0]];
    let counts = [
        ("5% errors", GOOD),
        ("50% errors", Scenario { choose_failure_rates: |_| [0.5; 2], ..GOOD }),
        ("little traffic", Scenario { delivery_count: 300.0, ..GOOD }),
        ("some accounts are empty", empty),
        ("the same without earlier figures", Scenario { earlier_length: 0.0, ..empty }),
        ("the same without other components", Scenario { has_others: false, ..empty }),
        (
            "other accounts are empty than before",
            Scenario { choose_failure_rates: emptied, ..GOOD },
        ),
        ("errors rise everywhere", Scenario { choose_failure_rates: |_| [0.01, 0.4], ..GOOD }),
        ("1.5 times slower", Scenario { slowdown: 1.5, ..GOOD }),
    ]
    .map(|(name, scenario)| count_halts(name, scenario));
    assert!(counts.iter().all(|count| *count <= TRIAL_COUNT / 100), "{counts:?}");
}

#[test]
fn bad_version_halts_at_its_first_canaries() {
    let (failing, slow) =
        (Scenario { extra_failure_rate: 1.0, ..GOOD }, Scenario { slowdown: 45.0, ..GOOD });
    let counts = [
        ("always fails", failing),
        ("fails with little traffic", Scenario { delivery_count: 1200.0, ..failing }),
        (
            "fails among empty accounts",
            Scenario { choose_failure_rates: choose_empty_accounts, ..failing },
        ),
        ("fails without earlier figures", Scenario { earlier_length: 0.0, ..failing }),
        ("fails without other components", Scenario { has_others: false, ..failing }),
        ("fails in a third", Scenario { extra_failure_rate: 0.33, ..GOOD }),
        ("45 times slower", slow),
        ("slower with little traffic", Scenario { delivery_count: 1200.0, ..slow }),
        ("slower without earlier figures", Scenario { earlier_length: 0.0, ..slow }),
        ("slower without other components", Scenario { has_others: false, ..slow }),
    ]
    .map(|(name, scenario)| count_halts(name, scenario));
    assert!(counts.iter().all(|count| *count >= TRIAL_COUNT * 9 / 10), "{counts:?}");
}

#[test]
fn failure_rate_above_its_limit_extends_the_soak_and_then_halts() {
    let count_deliveries = |count, failure_count| {
        let mut counts = MethodCounts::default();
        (0..count)
            .for_each(|index| counts += MethodCounts::from_delivery(index < failure_count, 10_000));
        counts
    };
    let judge = |recent, confidence| {
        let upgraded = [History { earlier: count_deliveries(1000, 100), recent }];
        compare_method("debit", &upgraded, &[], &RolloutPlan::default(), confidence).verdict
    };
    assert_eq!(judge(count_deliveries(8, 4), Confidence::Final), Verdict::Inconclusive);
    assert_eq!(judge(count_deliveries(32, 13), Confidence::Expired), Verdict::MoreFailures);
    assert_eq!(judge(count_deliveries(32, 4), Confidence::Final), Verdict::Passed);
}

#[test]
fn version_that_is_slow_in_one_delivery_of_20_is_slower() {
    let mut history = History::default();
    for index in 0..1000 {
        history.earlier += MethodCounts::from_delivery(false, 10_000);
        history.recent +=
            MethodCounts::from_delivery(false, if index % 20 == 0 { 9_000_000 } else { 10_000 });
    }
    let comparison =
        compare_method("debit", &[history], &[], &RolloutPlan::default(), Confidence::Interim);
    assert_eq!(
        (comparison.verdict, comparison.cpu_ns, comparison.expected_cpu_ns),
        (Verdict::Slower, 459_500, 10_000)
    );
}

#[test]
fn one_failure_or_one_expensive_delivery_proves_nothing() {
    let count_deliveries = |count, has_failed, cpu_ns| {
        let mut counts = MethodCounts::default();
        (0..count).for_each(|_| counts += MethodCounts::from_delivery(has_failed, cpu_ns));
        counts
    };
    let earlier = count_deliveries(100_000, false, 10_000);
    let judge = |recent| {
        let upgraded = [History { earlier, recent }];
        compare_method("debit", &upgraded, &[], &RolloutPlan::default(), Confidence::Final).verdict
    };
    let mut outlier = count_deliveries(50, false, 10_000);
    outlier += count_deliveries(1, false, 20_000_000);
    assert!(!judge(outlier).is_regression());
    assert_eq!(judge(count_deliveries(1, true, 10_000)), Verdict::Inconclusive);
    assert_eq!(judge(count_deliveries(2, true, 10_000)), Verdict::MoreFailures);
}
