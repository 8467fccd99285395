"""The report as a person reads it."""
from .results import Figures, Report

TITLES = {
    "crash": "crash to rebuilt",
    "crash-wait": "the same, by pset_wait",
    "node": "lost node",
    "coordinator": "lost coordinator",
    "publish": "publish to all",
    "latest": "latest, {nodes} readers",
    "latest-all": "latest, {processes} readers",
    "silence": "silent leader",
}
ROW = "{:24}{:11}{:>7}{:>11}{:>11}{:>11}{:>10}{:>10}"


def rows_of(title: str, case: list[Figures]) -> list[str]:
    ours = next((figures.median_ms for figures in case if figures.system == "pset"), None)
    return [ROW.format(
        "" if position else title, figures.system, len(figures.samples_ms),
        *(f"{ms:.1f}" for ms in (figures.median_ms, figures.p99_ms, figures.worst_ms)),
        f"{figures.median_ms / ours:.2f}" if ours else "",
        f"{figures.reads_per_s:.0f}" if figures.reads_per_s else "").rstrip()
        for position, figures in enumerate(case)]


def render(report: Report) -> str:
    setup = report.setup
    nodes, machines = setup["nodes"], setup["machines"]
    place = f"{machines} machines" if machines > 1 else "one machine"
    each = ", an OS process each," if setup["os_process_each"] else ""
    loss = f"; {setup['loss']:g}% of packets lost" if setup.get("loss") else ""
    lines = [f"{nodes} nodes of {setup['ranks']} ranks{each} on {place}; disks on {setup['disk']}"
             + loss,
             "",
             ROW.format("case", "system", "rounds", "median ms", "p99 ms", "worst ms", "/ pset",
                        "reads/s" if setup["reads_per_s"] else "").rstrip()]
    for case, title in TITLES.items():
        lines += rows_of(title.format(nodes=nodes, processes=nodes * setup["ranks"]),
                         [figures for figures in report.figures if figures.case == case])

    notes = [f"{f.system}, {f.case}: agents were late for {f.late_rounds} of the rounds"
             for f in report.figures if f.late_rounds]
    if machines > 1 and report.figures:
        error = max(figures.clock_error_ms for figures in report.figures)
        notes.append(f"Clocks add an error of at most {error:.2f} ms to each time.")
    notes += [f"FAILED: {failure}" for failure in report.failures]
    return "\n".join(lines + ([""] + notes if notes else []))
