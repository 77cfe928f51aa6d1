# Starting format 3

**Problem.** `decode_envelope` accepts unknown protobuf fields, so a primary of release 2 would drop each field
that a later release adds. Rolling upgrades also needed a special case in each protocol class.

**Decision.** Slots, snapshots, `checkpoint`, `identity`, table versions, map pages and manifests have version 3.
Two releases never run together. The hard part is release 2, whose code cannot change.

## Making a running server of release 2 stop

The first three rows are read from its code; only the last was built.

| Option | What release 2 does |
|---|---|
| Raise only the immutable formats | Its standby still acquires `lease`, and holds it for 5 s at a time |
| Raise the envelope version of `lease` too | It writes nothing, but takes an undecodable log for a store outage. Its candidates then confirm each other as "without a store", so all old servers give old answers without a time limit |
| Write one last slot of version 1 that it rejects | It exits, unless its next slot was truncated during its pause |
| Keep `lease` decodable, with the incarnation XOR the format version | It reads `lease` 500 ms after its last heartbeat, finds another incarnation, and exits |

The cost is a misleading message, which advises `reincarnate`. The next start of any old program gives the
right one: "identity has format_version=3". This release exits at a later `format_version` in `lease`.

Release 1 checks no incarnation in `lease`, so nothing that the bucket holds can stop it. An old candidate also
runs its check of the store, under `probes/`, before it reads `identity`.

## A new server beside a running release 2

It watches `lease` before it becomes ready, and exits if an old server writes it. A check in the protocol alone
would come up to 500 ms after `/ready`, so a rolling restart would have gone on to stop every replica.

`identity` is rewritten after the lease is acquired. In the other order, a candidate that loses the race for the
lease would leave a running old cluster whose servers cannot restart.

An explicit upgrade command was not built: it would need the same lease acquisition and fence as a takeover.

## Checks

`tests/faults/check_upgrade.py` runs the programs of `725f8a0`: three candidates and two replicas that are paused
across the upgrade, stopped or killed under load, and a start of each role beside the other release. Its kills of the
migration from release 1 moved to `test_killed_migration_resumes`, except those at an index upload and a second commit.

`format_2.tar.gz` was written at `52ef89b`, before release 2's last changes to manifests and `lease`. It stays,
and `release_2.tar.gz` and `release_2_crashed.tar.gz` are from `725f8a0`.
