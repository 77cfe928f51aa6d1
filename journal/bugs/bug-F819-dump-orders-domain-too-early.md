# F819: A dump created a domain before a type that it uses

- State: fixed
- Test: `tests/cluster/test_dump_fidelity.py::test_dump_orders_a_domain_after_what_its_expressions_name`

Found by a model-run test. The type was named only in a `CHECK` or a default.

**Cause.** `pg_depend` listed only the base type.

**Fix.** It lists the types and sequences of a domain's default and constraints.

**Cost.** None.
