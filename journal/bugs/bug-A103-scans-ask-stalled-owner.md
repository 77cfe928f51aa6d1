# A103: Scans on healthy replicas keep waiting for an owner whose disk is stalled or slow

- State: open
- Test: None yet
- Priority: 3
- Workaround: Stop the server with that disk.

**Found by** a model-run test. The cause was only read from the code.

**Symptom.** Without recent lookups that reveal it, scans on healthy replicas keep asking an owner whose disk is stalled or slow: 12 s instead of 0.1 s for each report, and 6 s for each block of another scan. They then read the store, not the second copy.

**Cause.** `src/cache/peer_client.cpp`: `PeerClient::finish_request` neither bypasses nor demotes an owner after a timeout while it answers probes, which `BlockFetch::read_chunks` and `PartialScan::fetch_block` assume. `LocalReader::read_cached` bypasses the stall detector.
