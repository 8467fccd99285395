# Old ranks ran beside the next world after their daemon had moved

- **Cause.** A daemon that was started again in an emptied directory, at another address, joined in a new seat. The launcher, which lived on, passed that seat's lease to ranks of the old seat. The entry that ousted them waited only for the old seat's lease, which was long over.
- **Fix.** A lease names its seat, and a launcher takes only that of its slots.
- **Test.** `test_a_daemon_that_has_moved_gives_no_lease_to_the_slots_of_its_old_seat`. Without the fix the worlds overlapped for 566 ms.
