//! Runs the scenarios whose names start with the argument. Prints results on stderr and counterexamples on stdout.

#[allow(dead_code)]
#[rustfmt::skip]
#[path = "../../fencing/src/checker.rs"]
mod checker;
mod history_floor;
mod record_ages;
mod scenarios;
mod specification;

use std::process::ExitCode;
use std::time::Instant;

const TRACE_LEGEND: &str = "\
Shortest trace for each dropped clause. floor/N and ages/N each drop one clause of the rule that the scenario name describes.
floor: A, B and C start as in-sync members with record 0, and D is a spare. A floor or trim mark of n covers the records below n.
A Recovery trace ends in a state from which the rules never reach the condition of rule 4.
ages: A starts as the primary, and every replica has record 0. A NeverEarly trace ends when the lease is due while its holder counts on it.
";

fn main() -> ExitCode {
    let name_prefix = std::env::args().nth(1).unwrap_or_default();
    let mut scenarios = scenarios::list_scenarios();
    scenarios.retain(|scenario| scenario.name.starts_with(&name_prefix));
    if scenarios.is_empty() {
        eprintln!("no scenario name starts with name_prefix {name_prefix:?}");
        return ExitCode::FAILURE;
    }
    print!("{TRACE_LEGEND}");
    let mut exit_code = ExitCode::SUCCESS;
    for scenario in scenarios {
        let start_time = Instant::now();
        let outcome = scenario.model.run_search(scenario.is_random);
        let unit = if scenario.is_random { "steps" } else { "states" };
        let violation = outcome.counterexample.as_ref().map(|(invariant, _)| *invariant);
        let verdict = violation.map_or("holds".to_string(), |invariant| format!("violates {invariant:?}"));
        let elapsed_seconds = start_time.elapsed().as_secs();
        eprintln!("{:<48} {verdict:<32} {:>11} {unit} {elapsed_seconds:>4} s", scenario.name, outcome.state_count);
        let is_unexpected = violation != scenario.expected_violation;
        if is_unexpected {
            eprintln!("UNEXPECTED: {} has expected_violation {:?}", scenario.name, scenario.expected_violation);
            exit_code = ExitCode::FAILURE;
        }
        if let Some((_, trace)) = outcome.counterexample.filter(|_| is_unexpected || !scenario.is_random) {
            println!("\n== {}: {verdict}", scenario.name);
            for steps in trace.chunk_by(|left, right| left == right) {
                match steps.len() {
                    1 => println!("  {}", steps[0]),
                    step_count => println!("  {} (x{step_count})", steps[0]),
                }
            }
        }
    }
    exit_code
}
