# `./model; echo done` gave 0 though the model could not be loaded

- **Cause.** A process became the program only by its own report, and the loader gives up before any constructor runs. A wholly static MPI never reports either, so a brief one passed for a script.
- **Fix.** The preloaded `exec` and `posix_spawn` read the file's symbols and constants, and tell the launcher. The warden does that for a rank's first process.
- **Rejected.** Failing a rank in which any process exits with 126 or 127: scripts without MPI try missing tools.
- **Tests.** `test_a_model_that_cannot_be_loaded_…`, `test_a_static_mpi_that_never_calls_…`.
- **Cost.** Each `exec` in a rank maps the file once more. Not measured.
