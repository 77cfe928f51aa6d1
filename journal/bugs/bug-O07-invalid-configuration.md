# O07: An invalid configuration started a server

- State: fixed
- Test: `tests/cluster/test_configuration.py::test_refuses_invalid_configuration`
- Change: A repeated key, `nan` or an empty number in the configuration stops the start.

**Found by** a model-run test of the operator's tools.

**Symptom.** A server started with a repeated key, `nan` or an empty number.

**Cause.** The first of two keys won. CLI11 converts an empty value to 0, and its range checks
accept NaN.

**Fix.** `add_option_sources` rejects a repeated key in either spelling, and gives every numeric or
Boolean option one check, whatever the source of its value. `--max-connections` must be positive.

**Cost.** None.
