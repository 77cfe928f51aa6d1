# F818: A default with a keyword operator did not restore

- State: fixed
- Test: `tests/cluster/test_dump_fidelity.py::test_dump_restores_defaults_with_keyword_operators`

Found by a model-run test. After `SET DEFAULT now() AT TIME ZONE 'utc'`, PostgreSQL refused the dump with 42601.

**Cause.** The catalogs showed the text as written, but `CREATE TABLE` accepts only a restricted expression without parentheses.

**Fix.** `format_default` adds them if a keyword operator is outside all brackets, for columns and domains.

**Cost.** None.
