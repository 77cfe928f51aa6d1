# P203: postgres.js keeps a statement whose result columns have changed

- State: fixed
- Test: `tests/cluster/test_extended_protocol.py::test_changed_result_type_is_reported_in_place_of_bind_complete`

**Found by** a model-run test of the clients.

**Symptom.** After `ADD COLUMN`, a prepared `SELECT *` of postgres.js 4 failed with 0A000 until its connection closed.

**Cause.** The server answered BindComplete, in case a Describe of the portal followed, and reported the error at Execute.
The driver prepares a statement again only after an error of its Bind.

**Fix.** For such a portal, the server defers BindComplete until the next message. If that executes the portal, the error
takes its place, as in PostgreSQL.

**Rejected.** Looking for a Describe in the input buffer makes the reply depend on how the network splits the messages.

**Cost.** None.
