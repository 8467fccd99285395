# The bindings and Tidewater

## Python's cost over C

The first package sent every call through the start-and-poll form, because a thread that waits
inside a C function never sees Ctrl-C. `bench/calls/run` showed what that cost the two calls that a
program makes often (medians, on a busy shared machine):

| | C | Python at first | Python now |
| --- | --- | --- | --- |
| `check` | 8 ns | 833 ns | 422 ns |
| `lookup` | 61 ns | 5,764 ns | 1,839 ns |
| `rebuild` | 1.4 ms | 1.4 ms | 1.5 ms |

`lookup` now calls C directly: the node answers within 2 s, so Ctrl-C is never held up for long.
`check` keeps the interpreter lock and indexes a tuple in place of calling the enum. What is left is
mostly ctypes and Python's own calls. A C extension would remove it, but would tie the package to
one Python version and need a compiler, to save 0.4 µs a time step.

A wrong guess: Fortran's `lookup` costs about 30 ns more than C's, and we blamed the temporaries of
`trim(name)//c_null_char`. Copying in two steps gave 92 ns against 89, so the plain form stayed.

## Fortran's handles

Freeing a handle when a call overwrites it would spare users the `_free` calls. But `old = set`
followed by a rebuild into `set` is just how one gets a diff, and `old` would dangle. We took MPI's
rule: a forgotten free leaks, and nothing is freed behind the program's back.

## Which checkpoint Tidewater offers

A process's own last checkpoint is the wrong value for a meeting. The dead bring no value, so the
survivors could agree on a step that the dead rank never wrote. A barrier follows each checkpoint,
and only then is the step offered. A test blocks one rank inside its write, waits for the other
eleven files, kills it, and expects the step before.

Two of our tests first expected too much, and the system was right both times. A rank killed just
after the barrier's root had announced step 100 had not passed that on, so its children offered 0.
And a rank killed before the spare had attached was vacant for one version.

48 runs with a checkpoint every three steps and four random faults each (kills, freezes of up to
4 s, at most one lost node) all ended with the checksum of a run without faults.
