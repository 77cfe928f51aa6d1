# G103: pg_try_advisory_lock under a limit locks too many keys

Found by a model-run test. `pg_try_advisory_lock` under `EXISTS`, an outer `LIMIT` or a cursor locks more keys than in PostgreSQL.

**Cause.** Probably that the general engine evaluates a whole vector of rows before the limit applies.

**Open.** No fix has been tried. `tests/faults/test_open_bugs.py` has its expected failure.
