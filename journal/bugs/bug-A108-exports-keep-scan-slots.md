# A108: Exports or cursors whose clients read steadily keep all scan slots of a server until they end

- State: open
- Test: None yet
- Priority: 3
- Workaround: Run long exports on a replica of their own, or raise `--compute-threads`.

**Found by** a model-run test. The cause was only read from the code.

**Symptom.** Two exports or cursors whose clients read steadily, at 8 to 20 MB/s, keep both scan slots of a server with 2 compute threads until they end. A report of 0.3 s meanwhile runs into its timeout.

**Cause.** `src/sql/engine/scan/scan_slots.cpp`, `ScanSlots::assign_slots`: a scan loses its slot only after `kIdleTimeout` without a fetch.
