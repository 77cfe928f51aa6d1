# R01: Without `checkpoint`, a candidate deleted every table

- State: fixed
- Test: `tests/faults/test_restores.py::test_reincarnation_recovers_every_commit_without_a_mutable_object`
- Change: `reincarnate` recovers a database whose `checkpoint` or `lease` is missing or damaged.

**Found by** a model-run test of the log.

**Symptom.** `verify` passed with `lsn=0`, and a candidate started an empty database whose collector deleted
all earlier objects.

**Cause.** An absent `checkpoint` meant that the log was never truncated, so the first truncated slot looked
like its end.

**Fix.** The slot that `lease` records and any listed snapshot refute that end
(`test_copy_without_a_part_of_the_log_is_refused`). That refusal still advised `--accept-loss-at-lsn=0`, which
lost everything, so `reincarnate` now continues from the newest snapshot. A bucket with uploads but no slot is
refused too. If a log has no commit and a lease of release 1, a candidate lists again after the listing delay
(`lists_again_before_it_takes_a_log_of_release_1_as_empty`).

**Cost.** 10 s at the start of a release 1 database without a commit.
