# H506: `$1::varchar::domain` failed instead of truncating

- State: fixed
- Test: `tests/cluster/test_inferred_parameters.py::test_parameter_of_domain_type_is_not_truncated`

**Found by** a model-run test.

**Symptom.** 22001, where PostgreSQL truncates. No release has it.

**Cause.** The first fix of F211 applied to each parameter of the domain's base type that had no declared type.

**Fix.** Only a cast that gives the parameter its type gives it the length.

**Cost.** None.
