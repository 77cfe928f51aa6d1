# V204: Views and CREATE TABLE AS dropped the domains of columns

- State: fixed
- Test: `tests/cluster/statement_scripts/domain_outputs.sql`, `tests/cluster/test_feature_combinations.py::test_table_from_query_keeps_the_domain_of_a_cast`

The new table accepted values that the domain forbids. The dump of a view that groups by a primary key also failed in PostgreSQL,
because `pg_dump` first creates it with the catalog's column types.

**Fix.** An output that refers to a column has its domain, also through joins, subqueries and grouping. A view therefore prevents a
change of that column's domain. A cast to a domain has it too. `CASE`, `coalesce`, `greatest`, `least`, `VALUES` and set operations keep a domain
that all their inputs have, and so does a scalar subquery.

`CREATE TABLE AS` checks each row, so an outer join's NULL in a `NOT NULL` domain fails with 23502, where PostgreSQL stores it.
That is deliberate: an exchange takes a column's domain as proof of its values.
