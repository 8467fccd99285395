# Under a cgroup's memory limit, `--keep` got the ranks killed until the job ended

A launcher looked only at the free space of `/dev/shm`, which is sized by the machine. Its pages count against the job's cgroup, and a write beyond that limit does not fail: the kernel kills the largest process.

`keep/room.cpp` now takes the least of `/dev/shm`, `MemAvailable`, and each cgroup above the launcher, in both versions. Two more things were needed.

- Copies that arrive together each saw the same free bytes. Each now reserves its room first.
- A guest's copy could take the memory that the node's own ranks were about to write into. It must now leave room for their next files.

A job under a real limit of version 1, with room for three shares of four, now ends with 0 after three dropped checkpoints and no kill. Version 2 was tested only on a tree of plain files, in `room_test.cpp`.
