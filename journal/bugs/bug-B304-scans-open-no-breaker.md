# B304: On a server that runs only scans, each uncached one waits 4 s in a store outage, instead of failing at once

- State: open
- Test: None yet
- Priority: 3
- Workaround: Set `statement_timeout`.

**Found by** a model-run test.

**Cause (read).** `BreakingTransport::send_read` starts no check for a scan, because it cannot tell a wait for quota from a wait for the store. After one lookup has missed, scans fail early too.

**To try.** Start the checks once the scan has its quota.
