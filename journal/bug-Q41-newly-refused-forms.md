# Q41: Some forms that release 1 listed are refused

- State: open
- Test: `tests/cluster/test_refused_forms.py::test_gives_the_answer_of_postgresql`
- Upgrade: Rewrite queries that use a volatile function, `ntile`, grouping sets, a `RANGE` offset or `substring` in a form that docs/sql-functions.md now lists as unsupported: compute the value in a subquery in `FROM`, write `UNBOUNDED`, or use `regexp_match`.
- Known issue: These fail with 0A000: `random()` and other volatile functions in the positions that docs/sql-functions.md lists, an `ntile` argument that varies within a partition, a repeated empty grouping set in a correlated subquery, grouping sets over both a value and its cast, an infinite `RANGE` offset, and quotation markers in `substring`. Compute the value in a subquery in `FROM`, write `UNBOUNDED`, or use `regexp_match`.

**Found by** a model-run comparison of the documents with those of release 1.

**Symptom.** 0A000 for the forms under "Known issue". Release 1 accepted them, and could answer them wrongly.

**Cause.** DuckDB evaluates a correlated subquery once for each distinct outer value, and the generated SQL
repeats some operands, so a volatile call runs too rarely or too often. The other forms have another meaning
in DuckDB.

**Fix.** None was attempted beyond the refusal. The repeated operands need a projection below the grouping or
window, which the printer cannot emit.

**Cost.** None.
