# The protocol's documented caveats

Release 2's manual named cases of a loss, a stale answer or a leak. Each is decided here.

| Caveat | Decision |
|---|---|
| A late slot write on MinIO loses a commit | [Fixed](bugs/bug-N01-late-conditional-write.md). What remains needs a late write of `lease` too, which [epoch markers](epoch-markers.md) would survive |
| An unknown candidate commits while the known ones lack the store | [Fixed](bugs/bug-R97-alias-candidate-starts-in-outage.md) for an alias and for a released lease. Kept for a partition; see below |
| A default read on the primary after a pause that its clocks miss | Kept; see below |
| An upload lands after the retention period | [Fixed](bugs/bug-N06-refused-object-stops-collection.md) by a second sweep for failed transactions. Kept for duplicates; see below |
| The blocks of a damaged manifest stay | Kept; see below |
| A versioned bucket keeps deleted data and every lease | Kept; see below |
| An emulator that is started by hand is open to other users | [Fixed](local-privacy.md#an-emulator-that-is-started-by-hand) |

## An unknown candidate behind a partition

A new candidate has the store, and reaches no other server. All other servers reach each other, and lack the store.
The new candidate observes exactly what it would if they had died, and must then take over. They observe exactly what
they would in a store outage, and must then keep answering from their caches. No message crosses the partition, so no
protocol keeps both promises and the staleness bound. `latest` reads fail there. A PostgreSQL standby that is cut off from a
promoted one also answers without a bound.

## A pause that no clock shows

The primary checks its monotonic, boot and wall clocks. If a hypervisor hides a pause from all three, the process has no
local evidence of it. Only a request for each read would detect it, which is what `latest` does, at two store requests and about
30 ms in place of 50 µs. The stale interval ends with the next renewal, at most 500 ms after the pause while the store answers.
A deposed PostgreSQL primary answers reads and accepts writes until something stops it.

## A duplicate upload that lands after its object's deletion

With uploads delayed by up to 1.8 retention periods, the simulator found a second case: a retry succeeds, the object is
committed, replaced and deleted, and the first attempt then creates it again. By default the store would have to hold that
request for over 10 minutes after its connection has closed. No reply tells a server of it, so only a periodic listing of all 62
million keys would find it. It leaks one object of at most a few MB, which `verify` lists.

## The blocks of a damaged manifest

Only the manifest names its blocks, so this needs a store that has lost or corrupted a confirmed object. The prefix of the
manifest's transaction does not identify them: it can hold live blocks of other partitions, and a manifest can reference
blocks of earlier transactions. Finding them takes a walk of every table, as `verify` does. A server does not delete by
such a walk, because in a bucket that loses manifests, an unreferenced block can be the only copy of live rows.

## Versioned buckets

Versioning is off by default, and keeping deleted data is its purpose. Deleting versions would defeat the owner's protection,
and would need a permission that the servers should not have. The deployment guide has the lifecycle rule that bounds it.
