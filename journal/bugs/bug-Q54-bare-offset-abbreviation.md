# Q54: AT TIME ZONE '+03' changes its sign under TimeZone '-03:00'

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[zone_abbreviations]`

**Found by** a model-run test of SQL answers.

**Symptom.** 15:00 instead of 09:00. The fix of Q06 caused it.

**Cause.** A POSIX setting without a name counted as a zone of the database, so the abbreviation that the
library generates for it matched.

**Fix.** Such a setting names itself. As in PostgreSQL, an abbreviation that has been both a standard and a
daylight saving time also counts as changed.

**Cost.** None.
