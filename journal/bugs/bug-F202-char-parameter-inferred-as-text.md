# F202: An untyped parameter that is compared with char(n) became text

- State: fixed
- Test: `tests/cluster/test_inferred_parameters.py::test_parameter_of_char_comparison_ignores_trailing_spaces`

**Found by** a model-run test.

**Symptom.** `payer = $1` with trailing spaces in `$1` matched nothing if the statement used `$1` twice, or if a lookup
fell back to the general engine.

**Cause.** The binder passed the parameter to a function of `text`, which gave it that type. Each later binding then
compared `char(n) = text`, where spaces count.

**Fix.** `compare_values` gives the parameter the type `bpchar`, as PostgreSQL does, for every comparison operator. A
lookup that falls back binds its statement with the declared types again, not the inferred ones, so both paths bind
alike.

**Cost.** Such a parameter is described as `bpchar`, not `text`.
