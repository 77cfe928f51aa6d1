# Q19: Four settings are accepted without their effect

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[setting_effects]`
- Change: `DateStyle` orders the fields of a date on input, queries find the views of a system schema in `search_path`, and custom settings behave as in PostgreSQL.
- Upgrade: With `DateStyle = DMY` or `YMD`, `01/30/2025` is now an error. Use the ISO format or `MDY`.

**Found by** model-run tests of SQL and of the clients.

**Symptom.** `DateStyle = DMY` read the month first. `SET transaction_log.x` was local. A custom name became
undefined again after a rollback or RESET ALL. `information_schema` in `search_path` was ignored.

**Cause.** The date parser had no field order, a prefix test ignored the dot, custom names were part of the
transactional state, and unqualified views were searched only in `pg_catalog`.

**Fix.** The order is part of `FormatOptions`, which the statement cache and partial plans include
(`date_input.sql`). A custom name joins the initial settings. Queries search the listed system schemas in
order.

**Cost.** Simple queries of a session that lists `information_schema` or `fenceline` are planned each time.
