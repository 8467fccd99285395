# A NumPy integer was not `in` its set

- **Found by** a model tester of the connectors. `member in ocean` was false where `ocean.rank(member)` was 0.
- **Cause.** A test for `int`.
- **Fix.** `operator.index`, there and for every number that goes to C.
- **Test.** `test_a_member_may_be_any_kind_of_integer`.
- **Cost.** None.
