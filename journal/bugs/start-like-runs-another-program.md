# `pset start --like` ran another program

- **Found by** a model tester.
- **Showed.** A world like one with a `--program` for each set, or like a copy with its own, ran the command after `--` and got 0. A world like a service was a service too, and got 0 when the job's end cut it off.
- **Cause.** The terms carried only the model's group, and all of its other terms were copied blindly.
- **Fix.** The terms name the model. A world whose model's commands go by set fails with 2. Only `--service` makes a service.
- **Cost.** A script that relied on `--like` for a service must add `--service`. The refusal comes as the world's status, since only launchers know the commands.
- **Test.** `tests/cases/worlds/start-like-runs-another-program`, `WorldPlan.*` in `tests/unit/launch`, and `test_a_world_that_is_like_a_service_is_waited_for`.
