# A Python wrapper hid a broken connection

- **Found by** a model tester.
- **Showed as** a job of Open MPI that hung after one reset connection, behind `subprocess.run`.
- **Cause.** The break was reported on `$PMI_FD`, which Open MPI does not need and Python closes.
- **Fix.** Open MPI's breaks go to the launcher's socket for reports, which needs no inherited descriptor. `$PMI_FD` remains for a rank that can't reach that socket.
- **Cost.** None.
- **Test.** `tests/cases/clients/python-wrapper-hides-a-broken-connection`.
