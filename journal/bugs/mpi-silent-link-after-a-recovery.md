# After `pset recover`, a silent link cost both of its ends

- **Found by** a model tester, as an operator. No release had it.
- **Cause.** A rank that is stuck in a send breaks the link only if the next version has the same members. It asked for the next number, which the recovery had skipped.
- **Fix.** If that number does not exist, it takes the latest version.
- **Test.** `test_a_silent_link_costs_one_node_though_both_ends_are_in_long_sends[mute_later]`.
