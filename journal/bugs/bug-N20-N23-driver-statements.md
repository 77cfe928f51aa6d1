# N20, N21, N22, N23: Drivers that could not connect, and errors without fields

- State: fixed
- Test: `tests/cluster/test_driver_statements.py`

Each driver sends one statement that was refused: an interval as a time zone (Sequelize), `IntervalStyle = iso_8601` (Active Record),
and a query of `pg_type.typreceive` (ADBC). `pg_type` now has all four I/O functions, and `pg_proc` lists them for the drivers that join it.

Comparing with PostgreSQL found three more differences than the reports named. ADBC's `typreceive != 0` needs a comparison of an OID alias
with an integer. An array of intervals kept the style in which it was computed. The offset zero is named `<+00>-00`.

An `Error` has an optional `ErrorSubject`. The layer that detects a violation names the column or constraint, and the session adds the table.
