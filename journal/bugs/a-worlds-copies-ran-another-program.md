# A world's copies ran another program

- **Found by** a model that played a newcomer.
- **Showed.** With `copies`, `--program m=./a -- ./b` ran `./b` in `m.00`, and the job got 0. So did a world from `pset start --like post` under `--program post=./a`.
- **Cause.** A `--program` was matched only against the world's own set and its `program` key.
- **Fix.** It is matched against the world's `group` too, which a world from `--like` now takes from its model.
- **Test.** `test_a_program_for_a_world_is_also_for_its_copies_and_for_worlds_like_it`, seen to fail without the fix.
