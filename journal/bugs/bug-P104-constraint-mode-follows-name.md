# P104: SET CONSTRAINTS applies to a name instead of its constraint

- State: fixed
- Test: `tests/cluster/statement_scripts/foreign_keys.sql`

**Found by** a model-run test.

**Symptom.** `RENAME CONSTRAINT` discarded the mode that `SET CONSTRAINTS` had chosen, and a new foreign key got the mode
of a dropped one of its name.

**Cause.** A foreign key has no ID, so the modes are kept by table and name, and no DDL updated them.

**Fix.** After each DDL statement, a mode follows the rename of its key, or ends with that key.

**Cost.** None without `SET CONSTRAINTS name`.
