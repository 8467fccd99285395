# Old ranks ran beside the next world when their launcher stalled

- **Cause.** The warden stopped ranks 0.6 s after the launcher had last run, whatever was left of its lease. A stopped warden never did.
- **Fix.** The backstop is given the lease's end: [the two-way lease](../two-way-lease.md).
- **Test.** `tests/system/launch/test_launch_lease.py`. Eight of its cases show old ranks beside new ones on 0.4.0.
