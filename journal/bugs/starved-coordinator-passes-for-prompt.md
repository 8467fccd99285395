# A starved coordinator's Beats passed for prompt

- **Found by** a model that compared 0.4.0 with 0.3.0 on full cores.
- **Showed.** Thousands of refused calls, slow repairs, and elections during start-up.
- **Cause.** Beats were timed without the coordinator's stalls, so all daemons kept [calling their observers](../overload-that-fed-itself.md).
- **Fix.** Followers allow for those stalls until the next prompt Beat.
- **Test.** `PatienceTest.*`. Only the drill was seen to fail without the fix.
- **Cost.** A coordinator that freezes one Beat after a stall is replaced up to 0.6 s later.
