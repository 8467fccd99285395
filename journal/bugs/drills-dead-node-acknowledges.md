# The drill's dead nodes passed for frozen ones behind a firewall

- **Found by** a run on 128 machines, in which two of ten silent nodes took over 5 s to repair.
- **Cause.** Where nodes share an address, `power_off` stopped the daemon and cut only its port. Its kernel still acknowledged on the links that it had dialled. A kernel that does so and answers no probe is alive behind a firewall, and rightly gets the process timeout. That was staged on one machine; the first run was not repeated.
- **Fix.** The drill puts a filter that drops everything on the daemon's sockets. The daemons are unchanged.
- **Test.** `test_a_node_without_power_does_not_pass_for_a_frozen_one_behind_a_firewall`, seen to fail without it.
