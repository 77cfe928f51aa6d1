# J303: A restored table takes a copy of its sequence that another user owns

- State: fixed
- Test: `tests/cluster/test_restore_sequence_copies.py::test_identity_does_not_take_the_copy_of_another_user`

**Found by** a model-run test.

**Symptom.** A user who had only named an identity sequence restored a table first, and could then rewind the
identity. A copy in another schema left the identity without an owned sequence. The fix of H603 caused it.

**Cause.** Any sequence with the original's ID counted as its copy, even if the table could not adopt it.

**Fix.** A copy counts only if it belongs to the original's owner, the table's owner, the current user or a
superuser. An owning table takes only one that it can adopt. A shared sequence is copied into its former schema if
possible. Without any privilege on it, the default is omitted with a notice.

**Rejected.** Refusing that restore would keep the user from the table's rows. A copy that starts anew can repeat
their values.

**Cost.** If a user without control over the original restores a table first, that table keeps a sequence of its
own.
