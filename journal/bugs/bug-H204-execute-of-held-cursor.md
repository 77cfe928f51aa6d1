# H204: An Execute message for a held cursor crashed the server

- State: fixed
- Test: `tests/cluster/test_extended_protocol.py::test_replies_equal_those_of_postgres[execute_of_a_held_cursor]`

Found by a model-run test. Any user could end a server by naming a `WITH HOLD` cursor as a portal.

**Cause.** `HeldCursor` wraps the portal of its query, and lacked that portal's label, which each execution reads.

**Fix.** It copies the label. Every other named portal gets one in `bind_statement` or `try_bind_statement`.
