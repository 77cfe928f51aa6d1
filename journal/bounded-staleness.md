# Bounded staleness

## The problem

A replica that was cut off from the store and the primary answered without limit. After 300 s a dropped
user still logged in and read a dropped table, `/ready` was 200, and no metric showed it. A plain timeout
would also stop cached reads in every store outage, in which nothing is stale because nothing commits.

## Options for the evidence

| Option | Result |
|---|---|
| Count from the arrival of a heartbeat | Wrong. Heartbeats wait in the socket of a paused process, and would confirm it on resumption. It is the planted defect `CountsFromArrival` |
| Echo the follower's clock in heartbeats | Correct, but an outage still needs a request to the standbys, which have no stream. Not built: it would be a second mechanism |
| Read the log at intervals | Two store requests per server and confirmation, and nothing in an outage. Kept as the fallback, from a quarter of the limit on |
| Probe every candidate, with the sender's time in the probe | Chosen. One message serves the lease and the outage, costs no store request, and leaves the stream's format as it was |

The fallback also covers a primary of release 1, which closes the probe's connection. In two rolling upgrades
under load (two candidates, two replicas, `--max-staleness 4s`, replica first and candidates first), no
statement was refused. The staleness peaked at 1.03 s behind an old primary, and at 0.28 s behind a new one.

## What the first rule missed

- **Servers can enter an outage at different positions.** A standby that serves a `latest` read can apply
  a slot whose write the primary has not yet seen succeed. "No later position" would then stop every
  replica for the whole outage. So a candidate without a store sends its last slots with its answer.
- **A hanging store reports no failure in time.** A log read times out after two lease periods, which can
  exceed the limit. A read that has taken 500 ms counts as failed. That is safe: a candidate's position
  always includes what it acknowledged, so "no store" matters only as a guard against unknown candidates.
- **The member list shrinks at the wrong moment.** A new primary has no followers yet, and a restarting
  standby is briefly absent. A server forgets a [stopped](bugs/bug-R43-forgotten-standby.md) candidate only after 5 s of one primary's lists without it,
  and also awaits every candidate that another one knows. A longer delay would stop reads in more outages.
- **The monotonic clock stops in a suspension**, so the boot and wall clocks count too. The first version
  then refused logins right after a forward jump of the wall clock, and
  `test_wall_clock_jumps_break_no_promise` failed. A statement now waits for the next confirmation if the
  last one arrived within a second.

## What cannot be fixed

A candidate that none of the isolated servers knows can take over with only the store, and they cannot
tell that from an outage. Excluding it would need the old candidates' consent to a takeover, which gives
up failover. The simulator's check exempts exactly those commits.

## Cost

A statement reads three atomics and two clocks, without a lock or a system call. The clocks take 63 ns
together, against 30 to 50 µs for a lookup. A flag that a timer clears would save that, but a resumed
process could answer before the timer ran.
