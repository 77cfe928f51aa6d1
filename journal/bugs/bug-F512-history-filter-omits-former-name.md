# F512: fenceline.history omits a former name for an ordinary user

- State: fixed
- Test: `tests/cluster/test_past_reads.py::test_history_of_a_former_name_is_visible_to_the_owner`

**Found by** a model-run test.

**Symptom.** `WHERE table_name = 'former name'` returned no row.

**Cause.** The filter selected the tables whose privileges are checked by today's names.

**Fix.** A first scan finds the IDs of the tables that had the name.

**Cost.** That query reads its segments twice, unless the user is a superuser.
