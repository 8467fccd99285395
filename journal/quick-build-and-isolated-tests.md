# A quicker build, and tests that can't reach the machine

## The build

A clean build took 102 CPU-minutes on a 32-core machine. Header-only fmt was over half of all generated code.

| Step | Outcome |
| --- | --- |
| Compile fmt once; precompile other people's headers; less optimization for tests and `cli` | Kept. Together 57 CPU-minutes, in one run beside another build. They were not timed apart |
| A precompiled header with CLI11 and JSON, for `cli` | Dropped: a small file took 4.5 s with it and 2.8 s without |
| `-Og` | Dropped for `-O1`: no quicker, and more false warnings |
| ccache, with a base folder and its depend mode | Kept. A second checkout builds in 11 s, and planted bugs run side by side |

clang-tidy can't read gcc's precompiled headers, so it has a build folder without them. That also shows a missing include.

## Isolation

A CI run once ended with its machine lost and no output, and the cause is unknown. Tests kill processes, cut links and empty `/dev/shm`,
so `tests/isolated` now gives them their own process ids, session, network and `/dev/shm`. That is a precaution, and not a proven cure.
