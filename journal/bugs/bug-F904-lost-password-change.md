# F904: A committed password change was lost

- State: fixed
- Test: `tests/cluster/test_acting_role.py::test_password_changes_take_effect_in_order`

Found by a model-run test. Of two changes of one transaction under different roles, only the last took effect. A change under `SET ROLE` also
overwrote a later one of a superuser.

**Cause.** A transaction held one deferred change, and applied it at its commit.

**Fix.** It holds one for each user, and `lock_system_definition` applies them before any other change of users.
