# A deep key or a padded range crashed the programs

- **Found by** a model tester of storage.
- **Showed.** A layout key of 300,000 parts gave SIGSEGV, and `n[000...0-65000]` asked for 6.5 GB.
- **Cause.** toml++ recurses for each part, and a range was padded before its length was checked.
- **Fix.** Dots outside strings are counted first, and so is the padding. Ranges that repeat hosts a
  million times are refused too.
- **Test.** `LayoutFile.RefusesAKeyThatWouldUseUpTheStackButNotDotsInText` and
  `Hosts.WhatWouldTakeGigabytesOrHoursIsRefusedAtOnce`. Only the tester's case was seen to fail.
- **Cost.** None.
