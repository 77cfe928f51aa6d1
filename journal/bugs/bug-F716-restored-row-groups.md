# F716: A replica never loaded the row groups that a restore brought back

- State: fixed
- Test: `tests/cluster/test_restored_residency.py::test_piece_with_gaps_is_loaded_again_after_a_restore`

Found by a model-run test. A replica had loaded a table after small updates. After `RESTORE TABLE`, each first lookup of a restored row group read the
store, while `cached_fraction` was 1.

**Cause.** The ID of a piece has only its first and last offset, so that a replaced row group leaves it valid. The piece that was made with gaps
therefore counted as the complete one.

**Fix.** When the filler lists a manifest, it compares each stored piece's directory with the listed row groups. An incomplete piece counts as lost,
and is loaded again from the manifest that demands most of it. Putting the gaps into the ID would have reloaded a piece after every small update.

**Cost.** A listing reads the directory of each stored piece, also after a restart. Such a piece counts in `fenceline_cache_lost_pieces_total`. If two
tables share a block with different gaps, the piece follows the one with more rows, and the other's missing row groups are read on demand.

**Test.** `tests/cluster/test_restored_residency.py::test_piece_with_gaps_is_loaded_again_after_a_restore`.
