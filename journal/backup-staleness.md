# The staleness of a backup

**Problem.** A replica of a backup confirmed its position by reading the backup's log to its end. That says nothing about the source, so it stayed
ready after `backup --follow` had died (A113). An idle source and a dead command leave the same log, so the command must write something while the source is idle.

| Option | Why not |
|---|---|
| The time of the last commit | An idle source would make the replica refuse |
| One key, overwritten each second | Object Lock keeps 86,400 versions of it a day, and versions of one key slow MinIO |
| The replica asks the source's primary | It has no key of that cluster, and may be in another region |
| Numbered keys | After old ones are deleted, both sides need a listing to find the end, and listings are delayed |
| **The key is the second of the write** | Chosen |

These options were compared on paper. Only the last was built.

**Design.** After a pass, the command creates `confirmations/<second>` with its next slot and the time at which the pass began.

- A replica reads the keys since its last search, at most 31. If it finds none for 10 s, it lists the prefix, which serves a limit of hours on a nightly backup.
- It applies a confirmation only once it has replayed that slot. The larger of two ages, that of its log read and that of the confirmation, would be too low after a long pass.
- The age crosses machines, so it needs a common clock. Both sides clamp their wall clocks to the bounds that the store's `Date` header gives. With right clocks the age is exact, and with wrong ones it errs by about a second on each side.
- The backup of a backup passes on its source's time. Its own would hide a stopped first backup.
- No earlier program reads the prefix, so the format stays 4. An earlier `backup` writes no confirmation, and a replica then refuses.

**Cost.** A following backup sends one GET and one PUT each second, and one listing and one deletion each 5 minutes. With the default limit, a replica sends about two GETs a second, and four while the backup is stopped.
