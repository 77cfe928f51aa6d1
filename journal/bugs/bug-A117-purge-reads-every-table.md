# A117: Each `PURGE HISTORY` reads the version of every table

- State: open
- Test: None yet
- Priority: 3
- Workaround: Allow one store request for each table of the database, and erase several values with one purge.

**Found by** a model-run test. The cause was only read from the code.

**Symptom.** Each `PURGE HISTORY` reads every table: 9,012 GETs for a table of two rows.

**Cause.** `PurgePlanner::plan_step` calls `append_merged_table` for all tables.
