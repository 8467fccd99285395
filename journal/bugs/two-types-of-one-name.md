# A debug build's coordinator died of SIGFPE at the first union

- **Found by** a model tester.
- **Cause.** Two structs were both named `pset::Lineage`. Without optimization the linker gave them one constructor.
- **Fix.** The daemon's is now `Kinship`. The same mistake was nowhere else.
- **Test.** `./dev lint` runs `tools/type-names`, which names both headers on 0.7.0.
