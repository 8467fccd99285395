# Status counted one daemon of five in a sound job

- **Found by** a model tester of the core, with round trips of 250 ms.
- **Cause.** The count came from the newest Beat, which has few replies yet when Beats overlap.
- **Fix.** A smaller count replaces a larger one only when that is an election timeout old.
- **Test.** `Turnout.IsWholeThoughBeatsOverlap`. **Cost:** a loss shows in the count up to 0.4 s later.
