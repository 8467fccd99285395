# What the launcher can't know

Each case has a twin that looks the same to all that pset can see, and needs the other answer.
[Seven more](../the-launchers-rules.md#what-cant-be-told-from-outside) are with the rules.
The first four [no longer end with 0](../one-verdict.md), with the exceptions given there.

| Case | Why no fix is possible |
| --- | --- |
| `./model; echo done`, where the model is missing, or is Python and fails before it imports MPI | There is no file, or only an interpreter's, that could show MPI. A script without MPI that tries a tool makes the same calls, and must get 0 |
| A static MPI ignores the launcher, and writes as a world of size 1 before the job ends with 1 | Its `MPI_Init` is a jump inside a file that may have no symbols. Until then a sound program writes too, so to stop it earlier would stop that one |
| The same ends with 0, if a wrapper without the preloaded library starts it and it is gone before the next look | No code of ours runs in either process. Only ptrace, which shuts out debuggers, or privileges would show that `exec` |
| A kill after `MPI_Finalize`, behind a static wrapper that drops the status | Before Linux 6.15 only the parent is told how a process died. Silence is no proof, since a program may `execl` its postprocessor, and a false crash would run a finished job again. From 6.15 on the launcher asks a pidfd |
| Slurm signals the launcher and its ranks, so a warning comes twice | The launcher's signal is the same as when it alone is signalled, and a warning that is held back can cost the last checkpoint |
| A group is made in the instant before launcher, backstop and warden are all killed; without the library, in the second before, or below a later thread | Only a living process of ours can tie it. A cgroup or a namespace would need rights that jobs lack: as a plain user, `unshare --pid` gave EPERM. As root it works, but a rank's own id then names another process in `/proc` |
| Rank 0's first launcher is lost before it has logged its input | What it had is gone with it. Its rank 0 has read no byte, so the job is the one that would have begun on the spare |
| A late program and an early one name no family, and the early one's spares take the late one's ranks | Ranks of one program whose nodes have failed look the same. [The layout can say](late-program-loses-ranks-to-spares.md) |
| Two failures on two nodes, closer than a round trip | Messages [can't measure a clock's lead](failures-ordered-across-a-wrap.md) more finely than that, since it looks like an uneven path |
