# The drill waited for a round after it had stopped the load

- **Found by** a test: `test_random_scenarios_pass` ended with "no round began" in 1 of 8 runs on four overloaded cores.
- **Cause.** That run's strikes came up to 13 s late, and the drill caught no round between them. The load had ended on time, so the healed job had no work for a round.
- **Fix.** A load that lasts to the scenario's end goes on while an event waits.
- **Test.** `test_the_load_goes_on_while_a_strike_waits_for_a_round`.
- **Cost.** None for a run whose events have all struck by its end.
