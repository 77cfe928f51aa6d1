# Z501: WHERE does not guard a JSON expansion in the nullable input of an outer join

- State: open
- Test: `tests/faults/test_open_bugs.py::test_script_has_the_outcome_of_postgresql[Z501]`
- Priority: 3
- Workaround: Write an inner join, which is equivalent, or guard the argument with `CASE`.

**Found by** a model-run test, as part of [P405](bug-P405-guard-of-expansion-after-comma.md).

**Symptom.** `FROM documents CROSS JOIN jsonb_array_elements(body) e RIGHT JOIN ...` fails for a `body` that `WHERE` excludes.

**Cause.** A condition of `WHERE` must see the NULLs of an outer join, so the printer does not apply it within that input.
PostgreSQL first reduces the join to an inner one, because the condition rejects NULL.

**Fix.** None. It needs to know which expressions reject NULL, and the binder has no such analysis. Without one, the filter
would change the result of a condition such as `body IS NULL`.

**Cost.** None.
