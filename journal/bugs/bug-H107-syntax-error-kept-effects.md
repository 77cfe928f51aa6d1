# H107: A message with a syntax error kept the effects of its earlier statements

- State: fixed
- Test: `tests/cluster/test_message_syntax.py::test_earlier_statement_has_no_effect`

**Found by** a model-run test.

**Symptom.** `SELECT setval(...); TRUNCAT invoices` failed with 42601, but had rewound the sequence. Advisory locks stayed too.

**Cause.** The statements ran first and were rolled back after a syntax error, unless a list of first keywords said that this was impossible.

**Fix.** The syntax of a message with several statements is always checked first.

**Cost.** Each statement of such a message is parsed once more.
