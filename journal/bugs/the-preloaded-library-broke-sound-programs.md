# The preloaded library broke sound programs

| Showed | Cause | Fix |
| --- | --- | --- |
| A program that is linked to musl got 127 | Its loader found no `on_exit`, `_r_debug` or `__register_atfork` | Those are weak, and under musl the library passes every call on. Taking it out of `LD_PRELOAD` at an exec would have missed static parents and `execl` |
| A serial program with a weak `MPI_Init` called it, and got 1 | The loader bound the reference to our stand-in | A constructor clears such references if no MPI is loaded. An IFUNC was not built: the loader relocates a preloaded library after the program's own |
| AddressSanitizer refused to start behind a wrapper that set `ASAN_OPTIONS` | Our option was only in that variable | The library also exports `__asan_default_options` |
| Each exec of a program with 200 MB of constants took 110 ms | They were searched for a static MPI each time | A large program without MPI gets a mark in the world's folder, so a node reads it once in a world. The launcher could have read it instead, but too late for a brief program |

The test of a large program that changes found another bug, once in eight runs: `pset run` gave 135. The launcher mapped running programs to search them, so a script that overwrote one after its exit
could kill the launcher with SIGBUS. It now reads them.

The tests are in `test_launch_preload.py`.
