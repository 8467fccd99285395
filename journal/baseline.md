# The baseline

The tag `baseline` is commit `d4be03a48fbd90236792c566e6feac524323c1f3`: the first that ran the main
job from end to end. Later versions are timed against it.

At that point `./dev demo` gave equal checksums, and the rack loss passed at full size (2,550
daemons, 40,800 processes) with 2 versions and 4 rounds. That run, one commit earlier, shared its
machine with several compilers, took 44 s to start and 4.6 s to rebuild, and says nothing of speed.

Of the eleven shipped scenarios at 100 nodes, `sleeper.toml` failed once at this commit: one process
seemed never to get the last view. The drill's host threw away the result of a call that finished
after its process had rejoined, so a view that `libpset` had given went unrecorded. The record could
not show that directly, since the call was missing from it. The host now cancels such calls.
