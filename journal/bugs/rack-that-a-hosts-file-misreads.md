# `pset hosts` printed racks that a hosts file misreads

- **Found by** a model tester.
- **Showed as** `n1 row1//a address=10.0.0.1`, of which a daemon reads neither the rack's end nor the address. A rack `slots=2` was skipped.
- **Cause.** Names from `--racks` were printed as they came.
- **Fix.** A name is refused unless a hosts file gives it back.
- **Cost.** Such a name fails the command even if none of the job's hosts is in that rack.
- **Test.** `test_a_rack_that_a_hosts_file_would_misread_is_refused`.
