# Q52: A default repeats the continuation of its literal

- State: fixed
- Test: `tests/cluster/test_prepared_literals.py::test_default_keeps_a_literal_that_continues_on_the_next_line`

**Found by** a model-run test of SQL answers.

**Symptom.** A timestamp literal that continued on the next line was stored with its last part twice. The fix
of Q03 caused it.

**Cause.** The whole value replaced only the first token.

**Fix.** It replaces all tokens of the literal.

**Cost.** None.
