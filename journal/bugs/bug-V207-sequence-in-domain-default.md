# V207: The default of a domain did not follow its sequence

- State: fixed
- Test: `tests/cluster/test_feature_combinations.py::test_domain_refuses_a_sequence_in_its_default`

A rename or a drop of a sequence visits only the defaults of columns. A domain kept the old name, so a new column of it failed with
42P01, or would use whichever sequence had taken the name.

**Fix.** `CREATE DOMAIN` refuses such a default. Following the sequence would need a new version of the domain in each table that uses
it, also in one that the same statement is editing.
