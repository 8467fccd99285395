# The kernel's cache of names counted as used memory

- **Found by** a model tester.
- **Showed as** every checkpoint dropped under cgroups of version 1, with 457 of 600 MiB in that cache.
- **Cause.** Version 1 counts the kernel's memory as used, and does not say how much of it can be freed.
- **Fix.** Seven eighths of it count as free, less 1/128 of the usage for page tables, and never more than the machine's `SReclaimable`.
- **Cost.** This is an estimate. A job that pins much of the kernel's memory, on a machine with a large cache, looks emptier than it is.
- **Tests.** `tests/cases/public/cached-names-drop-every-checkpoint`, `Gauge.CountsMostOfTheKernelsShareAsFreeInVersion1IfTheMachineHasSuchACache`.
