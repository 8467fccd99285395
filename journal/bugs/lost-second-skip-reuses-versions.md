# A lost second skip let versions be used again

- **Found by** a model tester, by reading.
- **Showed as** the same next version after two skips from one view, ten seconds apart. It takes three recoveries: the first by a clock that is ahead, or in the same second as the others,
  and a third that loses the second.
- **Cause.** A skip whose clock was not beyond the floor added a fixed step, and the clock counted whole seconds.
- **Fix.** A slow clock still gives the floor its last twelve digits. So every skip's numbers follow from its own clock.
- **Not chosen.** Adding the whole clock to the floor passes 2^53 after five skips, which readers of JSON can't hold.
- **What no rule can do.** A lost skip by a fast clock leaves no trace, so the next one can be lower. It is another number all the same.
- **Cost.** None.
- **Test.** `View.SkipsBySlowClocks…`, seen to fail without the fix.
- **Later.** [Two skips in one second](skips-in-one-second.md) still coincided.
