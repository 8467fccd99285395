# Processes waited for ever on a node that missed the job's end

- **Found by** the manual, which admitted it.
- **Showed as** a `pset_rebuild` that never returned.
- **Cause.** Only `pset wait` and the launcher looked whether the other daemons had gone.
- **Fix.** The daemon looks too, and after 30 s its processes' waits give `PSET_UNREACHABLE`. Nobody is detached, since a crash of the others looks the same.
- **Cost.** A daemon that has been out of touch for 5 s probes 16 ports or more each second. If a majority falls silent, and its hosts are back for 30 s before their daemons are, waits on the other nodes end though the job could go on.
- **Test.** `test_a_process_stops_waiting_when_nobody_is_left_to_tell`.
