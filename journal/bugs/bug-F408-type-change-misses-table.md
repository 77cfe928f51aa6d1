# F408: A change of a type misses a table after a lock wait

- State: fixed
- Test: `tests/cluster/test_stored_expressions.py::test_type_change_reaches_a_use_that_began_during_its_wait`
- Change: `ALTER TYPE`, `DROP TYPE` and the renaming of a sequence reach a table that began to use the object while they waited.

**Found by** a model-run test.

**Symptom.** A detached partition, or a table with a new column of a domain, kept the former enum type or a column of a
dropped one.

**Cause.** The statements listed the dependents once, before their waits.

**Fix.** `lock_matching_relations` repeats the search until it holds the lock of every match. A new use arises only
under the lock of the object or of an existing use, so none is missed.

**Rejected.** Locking the types in `DETACH` would deadlock with a waiting `ALTER TYPE`, which holds the type and waits
for the parent.

**Cost.** These statements search all definitions at least twice.
