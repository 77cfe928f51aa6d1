# B102: A move changed the value of a prepared statement's date and time literals

- State: fixed
- Test: `tests/cluster/test_proxy.py::test_prepared_literal_keeps_value_after_change_of_setting`

Found by a model-run test: `PREPARE` with `timestamptz '2020-01-01 00:00'`, `SET TimeZone`, and a move.

**Cause.** A plan keeps the values of its literals, but the next server prepared the statement with the settings at its first use there.

**Fix.** A session does not move while a statement with a string literal that has a digit was planned with another `TimeZone`, `DateStyle` or `IntervalStyle` than the current one.
The next server prepares a moved statement with the values at the move. `search_path` need not move, because its change replaces a plan on any server; a moved statement then takes the current values too.
A session that never changes those settings scans no statement.

**Limit.** As in PostgreSQL, a replaced plan converts its literals again. The next server does not know that the previous one would have replaced a plan for DDL,
so after a move, a SET and DDL, all before the statement's next use, its literals keep their first values.
Moving the settings with each statement would bind no session, but needs an export after each replacement of a plan. It was not built.
