# A host's name could pass the limit of 255 bytes

**Found** by the fuzzer of host lists.

**Cause.** A pattern's length was checked on its last name. In `n[100,1]` the last is not the longest.

**Fix.** The longest name is checked. The test is in `tests/unit/wire/hosts_test.cpp`.
