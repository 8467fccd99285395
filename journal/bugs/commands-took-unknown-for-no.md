# Commands took "unknown" for "no"

Model testers found all of these. Each test is in `tests/cases`.

| Showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `pset status --is ended` said no on a node that had missed the end | No end in reach counted as no end | Only a daemon in touch can say no. A yes to any state outweighs a state that can't be told | `operator/status-is-ended-says-no-after-the-end` |
| A daemon of another release passed for none | A field had been put in the middle of the status, under the same banner | The banner is raised | `operator/older-daemon-passes-for-none` |
| A daemon's restart, or over 256 callers, ended a waiting `pset start` | Its loop outlasted only a refusal | It outlasts a missing or busy daemon, and settles an unknown outcome by looking the world up | `worlds/daemon-restart-ends-a-waiting-start`, `user/daemon-restart-fails-the-driver-and-the-job`, `scale/waiting-starts-fail-beyond-256` |
| A planned drain killed a world that came while it waited | It listed the node's worlds once | It lists them until none is left | `worlds/planned-drain-kills-a-world-that-came-later` |

The drain needs no new field in the log. The first move bars the node, so no world can come after it. Where there was no move, a world can come in the milliseconds before the last request, but it has then done no work.

`test_a_running_job_is_in_none_of_the_states_until_it_loses_its_quorum` demanded the wrong no from a node whose daemon was dead, and now demands 125.
