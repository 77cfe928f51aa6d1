# Configuration, monitoring, credentials and shutdown

## Statement latency

Every lookup records its latency, so the histogram is on the critical path. CPU time for one
observation with its two clock reads, in a loop of a million on a shared 32-core machine, three runs:

| Recorder | 1 thread | 4 threads |
|---|---|---|
| The clock reads alone | 59-63 ns | 58-62 ns |
| prometheus-cpp's `Histogram::Observe` | 98-107 ns | 370-410 ns |
| Counts for each thread, merged at a scrape (chosen) | 77-84 ns | 80-83 ns |

The interval runs from a request's first message to ReadyForQuery. Timing only Execute would omit
Parse, Bind and the commit of an implicit transaction.

## Configuration

CLI11's `set_config` works only on the root command, and ranks the file above variables. `--config`
therefore uses only CLI11's TOML parser, and fills the options that are still empty. Reading CLI11's
source showed a bug of ours: it ignores a variable that fails validation, so
`FENCELINE_MEMORY_CACHE=large` ran with the default. Variables are now added like arguments.

## Credentials

The AWS Common Runtime's default chain is already loaded by Arrow. It wraps its sources in a cache of
15 minutes. We build a new chain for each refresh instead, on a thread of our own, at half of the
remaining lifetime. No store request then waits for a credential source, a failed refresh leaves the
old credentials in use, and the tests can rotate credentials within seconds.

## Shutdown

A stopping server waited up to 5 s for an instant at which all sessions were idle. With busy clients
that instant need not come, and statements running at the deadline were cut. We expected the rolling
restart test to show lost acknowledgements from this. It did not, in two runs: stepping down finishes
the pending commits first. The fix is still needed for reads and for the wait: a session that starts
a transaction on a stopping server now gets 57P01, so the sessions end by themselves.

## Status page

The server keeps the store samples, so the chart is full when the page opens. The first layout put
the pending changes above the chart; the first screenshot under load showed 60 of them pushing the
chart off the screen.
