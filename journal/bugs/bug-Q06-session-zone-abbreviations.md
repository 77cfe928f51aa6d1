# Q06: CST in Asia/Shanghai is read as Chicago time

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[zone_abbreviations]`
- Change: A time zone abbreviation means what it does in the session's zone, so `CST` is +08 in Asia/Shanghai.

**Found by** a model-run test of SQL.

**Symptom.** `'12:00 CST'` was stored 14 hours late, and the output of `to_char(..., 'TZ')` did not read back.

**Cause.** Abbreviations came from one fixed table. PostgreSQL 18 looks in the session's zone first.

**Fix.** `find_time_zone_abbreviation` searches the history of the session's zone, or the name of a POSIX
setting such as `CST-8`. An abbreviation with several offsets, such as KST, is resolved at the value's
instant. Input, AT TIME ZONE and every function with a zone argument use it.

**Cost.** A hash lookup for each row of such a function. Partial plans have two more optional fields.
