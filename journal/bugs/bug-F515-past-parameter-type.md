# F515: AS OF a parameter fails with 40001 for ever

- State: fixed
- Test: `tests/cluster/test_past_reads.py::test_parameter_keeps_its_type_at_a_position_before_a_type_change`

**Found by** a model-run test.

**Symptom.** After a type change, an untyped parameter made each attempt at an earlier position fail.

**Cause.** The plan for the position inferred the former type, which counted as a concurrent change.

**Fix.** If the position is a parameter, that plan is made again with the described types.

**Cost.** One more planning in that case.
