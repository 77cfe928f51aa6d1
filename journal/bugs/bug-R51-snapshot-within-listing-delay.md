# R51: Within the listing delay, `reincarnate` advised giving up every commit

- State: fixed
- Test: `tests/faults/test_restores.py::test_snapshot_that_listings_do_not_show_yet_replaces_the_checkpoint`

**Found by** a model-run test of restores and replication.

**Symptom.** Directly after a restore that lacked only `checkpoint`, it advised and accepted
`--accept-loss-at-lsn=0`. The next primary deleted every object.

**Cause.** It listed the snapshots at once, found none, and used the truncated log from slot 0.

**Fix.** It lists them after the listing delay. It never advises or accepts a loss at lsn=0
(`test_loss_of_every_commit_cannot_be_accepted`).

**Cost.** `reincarnate` takes 10 s for an incomplete log without `checkpoint`.
