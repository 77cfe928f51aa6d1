# F004: A proposed version had another definition than its locked table

- State: fixed
- Test: `tests/faults/test_late_definitions.py::test_no_writer_builds_on_a_proposal_with_the_former_definition`

**Found by** a model-run test.

**Symptom.** The transaction simulator failed an assertion. It was replaced by 40001, and a proposal of an earlier term was suspected.

**Cause.** That guess was wrong: a trace showed the case 4 times in 1,500 seeds, also in the first term. A change of a definition reports an unknown outcome and releases its lock. Another transaction
proposes rows on the former definition. The first commit then appears. The log will abort that proposal, but until its next slot, a third transaction with valid locks finds it as the newest version.

**Fix.** 40001 is the right answer: a transaction that builds on that proposal fails with it in any case. The comment now names the cause, and a test reaches it. The neighboring assertion, that the
table exists, became 40001 too, because the leader of a shared commit holds no lock on the tables of its members.

**Rejected.** Discarding the proposal when the late commit appears would spare a retry for the time of one slot, but needs to tell it from a proposal that is in the same slot.

**Cost.** None.
