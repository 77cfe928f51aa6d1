# G306: A name in a constant of a view does not follow a rename

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[view_constants]`

**Found by** a model-run test.

**Symptom.** A `regtype` constant or the argument of `pg_relation_size` failed after a rename, or meant the next
object of that name. Defaults and `CHECK` constraints had the same fault.

**Cause.** The constant was stored as text, which each execution resolved.

**Fix.** A `regtype` constant gets its schema, and is then renamed like a cast. The argument of a size function
becomes a source of the view, without an alias.

**Rejected.** `pg_typeof(NULL::type)` in its place changes the column's name, and fails for a `NOT NULL` domain.

**Cost.** Such an argument fails with 0A000 if it names an index or a partition, or is in a default or a `CHECK`,
as a `regclass` constant does. A cast to `text` keeps the former meaning. Existing definitions stay as they are.
