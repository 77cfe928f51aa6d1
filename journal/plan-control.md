# The loop around the residency planner

The planner is a pure function of sizes, read counts and members. A running cluster must collect
those, distribute the plan and keep it across failures, without delaying the log or a lookup.

## Transport

| Option | For | Against |
|---|---|---|
| Messages on the log stream | No further connection | A complete plan of several MB precedes the next slot on the same socket, and passes through the replication thread. Avoiding that takes chunking and pacing |
| Followers read the plan from the bucket | No protocol | Each change costs a PUT and one GET for each follower, and nothing changes during a store outage. The reports still need a channel |
| **A channel of its own** | A plan of any size delays no slot. A channel delivers a prefix of its messages, so changes need no sequence numbers: each new channel starts with the complete plan | One more connection for each follower |

The planner's members are the replicas that report on this channel, not those of the log stream. The
two lists can differ for seconds, which the grace period of 5 minutes hides, and a replica of
release 1, which cannot follow a plan, never becomes an owner.

## Read counts

A fixed sampling rate fits no cluster: 1 in 16 leaves a test cluster without counts, and gives a
busy replica thousands of samples a second. So the rate halves after each 1,024 samples, and doubles
with each report. A statement that is not sampled pays for one random number.

The scaled estimates cannot go to `PopularityModel` as they are. Its priors are measured in
samples, so one sample of weight 16 on a cold partition would count as strong evidence. The
primary scales the sum of a round's estimates down to the number of samples behind them.

A scan counts a tenth of a lookup for each partition that it reads. That weight is a guess: it lets
a database with only reports have a plan, and it has not been measured against others.

## The saved plan

The plan's priorities stand in for the popularity counts, so one object holds everything. It is
written without a condition: a deposed primary that overwrites it leaves a stale plan, which must be
harmless anyway. It names the incarnation, because after a restore its owners may belong to another
deployment, and absent owners keep their ranges for the grace period.

A standby starts from the plan that it was sent, which is newer than the saved one and needs no store.
A new primary plans nothing until it has tried to measure every table, however long that takes. Otherwise
the replicas would evict the tables that it had not read yet. Release 4 stopped waiting after 60 s, and then
planned no table at all ([A116](bugs/bug-A116-takeover-empties-plan.md)).

| For a table whose version cannot be read | Verdict |
|---|---|
| Plan nothing until it can | One corrupt object would stop every drain, and the replacement of every lost replica |
| Keep its entry, and plan the others in the whole pool | The others grow into its space, and the replicas evict by priority |
| **Keep its entry, and reserve the space that its owners report** | Built. Only an owner that has left is replaced |

Priorities are relative to the mean of the measured tables. So the first plan still waits for up to 60 s if more than 1/16 of
the planned tables are unreadable, and the popularity is seeded from the plan again when one becomes readable.
While such tables take over 1/16 of the pool, no range is split or moved for balance: with half of the pool unreadable, that moved 4.8% of the planned bytes.
A standby that has received a plan measures the tables as the primary does, so a takeover reads only those of the last half second.

With 9,000 tables, 110,000 partitions and three replicas, on a busy machine (one run): a plan took 37 ms
and its object 104 KB, and the idle thread used under 10 ms of CPU time in 3 s. After a restart of
everything on the `s3` profile, the replicas had the saved plan within 2 s. The primary needed 11 s to
read every table version, and its first plan then equaled the saved one.

## `cached_fraction`

Reports list only incomplete partitions, and only for the tables that changed: at a million
partitions, a complete list would be about a megabyte a second from each of 40 replicas. But then a partition
that a replica has not heard of looks complete, and a script that waits for 1 after a load would
continue at once. Tagging the progress with a plan number was rejected, because priorities change
every few seconds under load and the fraction would fall to 0 each time. Instead, the view counts as
missing whatever the plan or the table gained in the last 2 s. An exchange for a partition of the same
size can still read 1 until the next report.
