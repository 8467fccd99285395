# `bench/month/join` waited for ever

- **Found by** a model that ran it.
- **Showed.** Its new node never got a view: "the daemon has no job yet".
- **Cause.** It ran one daemon of 2,500, and an empty daemon copies no log of a run that can't have a quorum.
- **Fix.** It is now `bench/month/restart`, and times only that. `bench/month/run` times joins, in a whole job.
- **Test.** None: it is a benchmark.
- **Cost.** None.
