"""Many runs of a trial, each with its own seed."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def add_run_options(parser):
    parser.add_argument("--runs", type=int, default=50)
    parser.add_argument("--at-once", type=int, default=4)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--logs", type=Path, default=Path("build/trials"), help="of failed runs")


def report(name, job, failure, logs):
    """Tells how a run went, keeps the story of one that failed, and returns whether it passed."""
    verdict = "ok"
    if failure:
        logs.mkdir(parents=True, exist_ok=True)
        (log := logs / f"{name}.txt").write_text(job.story())
        verdict = f"{failure}; see {log}"
    print(f"{name}: {verdict}\n", end="", flush=True)
    return not failure


def tally(trial, options):
    """Calls `trial` with each seed, and returns the status to exit with."""
    seeds = range(options.first_seed, options.first_seed + options.runs)
    with ThreadPoolExecutor(options.at_once) as pool:
        passed = sum(pool.map(trial, seeds))
    print(f"{passed} passed, {options.runs - passed} failed")
    return passed != options.runs
