# R80: A retry confirmed a commit that `lease` did not record yet

- State: fixed
- Test: `tests/faults/test_commit_confirmation.py::test_retry_waits_until_the_lease_records_the_first_attempt`
- Change: A copy is also refused if it lacks a commit that a retry had confirmed with 23505 or `ON CONFLICT DO NOTHING`.

**Found by** a model-run test of the fix of B03.

**Symptom.** A retry failed with 23505. A copy that began afterwards lacked the row, and was accepted.

**Cause.** A durable version left `ProposedVersions` before `lease` recorded its slot, so the next writer had no
predecessor to wait for.

**Fix.** The decision of a durable version remains a predecessor until it is set. A commit of a former primary, or one
that follows its commit timeout, has no such decision. So 23505 and a COMMIT without a slot also wait until `lease`
records the last fence and the last late commit (`test_retry_waits_until_the_lease_records_the_takeover`). A plain read
still shows a commit before `lease` records it; it is not an acknowledgment.

**Cost.** A writer that opens a table during that write of `lease` waits for it as for any predecessor. Each 23505 and
each write transaction without a change exchanges one message with the protocol's thread.
