# Open MPI's host files were misread

- **Found by** a model tester who used pset as a newcomer. `// compute` became a host, `localhost 4` a rack, and several
  keys were refused.
- **Cause.** The parser knew only the common forms.
- **Fix.** It skips `//` comments, bare numbers, spaces around `=` and the other keys, and refuses a name with `/` or
  `^`. A rack whose name is a number is written `rack=4`.
- **Test.** `tests/unit/wire/hosts_test.cpp`.
- **A bug in that fix,** found by a model tester: a file with numbers for racks silently lost them. Numbers are now racks unless all are equal
  (`Hosts.NumbersThatTell…`). **Cost:** unequal bare counts of slots pass for racks, as they always did.
