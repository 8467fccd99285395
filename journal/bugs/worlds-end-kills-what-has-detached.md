# A world's end killed what had detached

- **Found by** a model tester.
- **Showed.** About a third of the steps that members had detached with `setsid` were killed, and the job got 0.
- **Cause.** The end deleted the set, which made its count of meetings look like a later attempt. That view raced with the daemon's notice of the end.
- **Fix.** The launcher asks `has_world_ended` of the view first.
- **Cost.** None.
- **Test.** `tests/cases/worlds/worlds-end-kills-what-has-detached`.
