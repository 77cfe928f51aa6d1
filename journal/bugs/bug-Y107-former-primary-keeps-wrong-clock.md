# Y107: A former primary with a wrong clock was not overruled in its next term

- State: fixed
- Test: `tests/unit/replication/commit_clock_test.cpp::a_former_holder_with_a_wrong_clock_is_overruled_in_its_next_term`

**Found by** a model-run test. No release has it: the fix of J502 caused it.

**Symptom.** Its commits were dated 10 s ahead, so `AS OF` a true time omitted them.

**Cause.** A takeover took any reading of the last 10 minutes for an agreement with the store, also one of the server's own earlier term.

**Fix.** Once a server has read another's lease, only a reading that agreed with the store remains.

**Cost.** None.
