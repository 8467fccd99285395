# The manual's contradictions, and what 0.5.0 weakened

A review by a model compared the manual with itself, the user's requirements and release 0.4.0. This is how each point was settled.

| Point | Outcome |
| --- | --- |
| Promise 7 under the MPI library | Restored in the code. |
| A launcher sits out any lack of a quorum | Restored in the code. |
| A flap within the ride-through evicts nobody; so does random loss | Restored for single flaps, by [the ARP wait](arp-wait.md). The rest are known issues. |
| No version is reused | Restored [wherever pset can know of the risk](skipped-versions.md). |
| Another family's spares take a late program's ranks | No longer. They still take those of a family that has died out, and the API's page now says so. |
| An earlier run's end; a second look at it | [One rule](which-run.md). |
| A lost route ends the job; a warning comes twice; a silent pair of nodes under the MPI library | Fixed. |
| False zeros; a static MPI's world of size 1; slow elections; ranks stopped on sound nodes; misses of the 10 s | Known issues, as far as they are not fixed. |
| A node that has slept; 'unknown' in a minority; a majority of all seats | Limits, [with no fix](bugs/no-fix-possible.md). |
| The ports of `--keep`; what a spare is; a lost coordinator's wait; what counts as a loss | The pages were corrected. |
| A foretold version comes up to 0.3 s later for some callers | Kept. It is far within promise 4, and no call contradicts the check. |
| No restart after a long outage | Kept. A world whose connections are sound loses nothing, and a broken one is a crash. |
| Leftovers, retries, `exit 137`, eager input, open lines, who gets a warning, the ranks' environment, the wait for supervisors, the node as the MPI library's unit | Kept. Each was a change of behaviour in 0.5.0 that cured a loss, a wrong status or a hang, or is a default with a flag. To undo them would break programs that follow that release. |
