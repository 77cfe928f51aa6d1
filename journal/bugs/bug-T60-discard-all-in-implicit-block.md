# T60: DISCARD ALL ran in a message of several statements

- State: fixed
- Test: `tests/cluster/test_session_protocol.py::test_message_of_several_statements_cannot_discard_all`
- Change: `DISCARD ALL` in a message of several statements fails with 25001, as in PostgreSQL.
- Upgrade: Send `DISCARD ALL` in a message of its own.

**Found by** a model's reading of the code.

**Symptom.** `SELECT 1; DISCARD ALL` succeeded. A later error in the message could not restore the prepared
statements and cursors.

**Cause.** The check knew only explicit transaction blocks.

**Fix.** It includes the implicit block. No other statement is refused inside a block.

**Cost.** None.
