# A seal of many files blocked the launcher

A seal renames each file, so that `next` can stay a rank's working directory. That ran under the lock which the launcher's loop takes
on every turn. When 16 ranks sealed 10,000 files each on 2 cores, which takes 2 s, their lease lapsed and they were stopped. A repair would have waited too.

Each seal now moves its files on a thread, and only that part's copy and removal wait for it. The same ranks are no longer stopped.
The seals take as long as before. With 48 ranks on those cores, ranks are still stopped for want of CPU: the loop's longest pause was 0.55 s in seals of 8 s.
