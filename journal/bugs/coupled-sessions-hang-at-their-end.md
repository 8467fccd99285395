# Coupled programs with only Sessions hung at their end

- **Found by** a model tester.
- **Showed as** a sound job of Open MPI 5 that never ended, if one program called MPI through `dlopen`'s handle.
- **Cause.** Our `MPI_Session_finalize` made a communicator of the whole world, and that program passed it by.
- **Fix.** The wait is a PMIx fence, during which a rank keeps answering its peers. A rank that has passed our function by enters the same fence in `PMIx_Finalize`.
- **Cost.** A rank without the preloaded library still never comes to that fence.
- **Test.** `tests/cases/clients/coupled-sessions-hang-at-their-end`.
