# Every world reads the same input, or the job fails

Rank 0 read nothing, and the job ended with 0, if it had moved to a launcher without the input. And a helper process, a lock and
`tee` existed only so that no more of a pipe was taken than rank 0 had read.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Keeping a pipe | A thread reads it eagerly into a file in memory. Under `pset run` that is the parent's, so a launcher's death can lose no piece | The spooler. Without it, unread input no longer stays in the pipe; `mpiexec` takes it too |
| How a spare learns of the input | The log takes its size and a digest before rank 0 gets a byte | A slot's contact: a pipe's size is unknown at the attach. A fence: all who were in it may be lost |
| A growing stream | No byte and no end is given before a mark covers it. A stream that has not doubled gets one a second | One for each piece: a round of the log for each line. Marks that lag: [they missed differences](bugs/inputs-pass-as-equal.md) |
| When to fail | When rank 0 reads. It is offered one blank and no end | At the restart: most programs never read, and launchers started by a loop over `ssh` have different leftovers as input |

A launcher that is lost before its rank 0 has started leaves no mark, so the job then has the next launcher's input, [unless that is empty](bugs/first-launchers-loss-empties-the-input.md).
