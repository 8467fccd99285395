# A pretend node that was added by hand

Only the launchers of `pset run` told MPI to use loopback. A spare node that joined such a job by hand had no address that the others' Open MPI
would use, so every later world aborted. The demo worked round that with variables of its own.

Now a node on a loopback address is a pretend node, whoever started it. Binding already had that rule.
