# L22: A replica restarted with `--warm-cache=false` never evicted its pieces

- State: fixed
- Test: `tests/faults/test_unloadable_pieces.py::test_replica_without_a_fill_releases_the_pieces_of_an_earlier_run`

**Found by** a model's reading of the fill, and reproduced by that test.

**Symptom.** The pieces of the earlier process stayed on the disk, those of dropped data too, and
could leave the demand-filled cache a sixteenth of `--disk-cache`. Release 1 has no pieces.

**Cause.** Only the filler evicts planned pieces, and such a server has none.

**Fix.** A server without a filler erases all pieces in the background when it starts.

**Cost.** That server misses on the data that only those pieces held.
