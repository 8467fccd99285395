# A node whose replies are all lost between two short cuts is evicted

- **Found by** the simulator: seed 16300093 at ab2a4e8, with a process timeout of 1 s and 20% loss. That seed now takes another course, and passes.
- **Cause,** from its trace. In the 0.5 s between cuts of 0.44 and 0.5 s, the node answered three waves, and each answer was lost on its way up the tree. So the coordinator heard nothing of it for over the timeout.
- **No fix is complete.** To the coordinator this is a node that has been dead for the process timeout, which it must evict. More copies would only make it rarer. The default of 5 s needs far more losses in a row.
- **Tried, to show it.** 7,000 scripted cuts with rests of 0.5 s or more under 20% random loss evicted nobody.
- **Fix.** A silent or ailing daemon gets at least 30 Beats and the ARP wait, whatever the process timeout. That also outlasts lost pulls after a restart. The default is unchanged.
- **Cost.** With a process timeout under 3 s, a paused daemon's processes go later than a frozen process does.
- **Tests.** `Overlap.RepliesLostBetweenTwoShortCuts…` and `Overlap.LostPullsAfterARestart…`. The earlier script also cut the kernel's answers for 1.4 s, so its eviction was right.
