# V253: `fenceline_erased_purges` rose while the bucket still had the value

- State: fixed
- Test: Not recorded

With `--history-retention 0`, or once the history had expired, the erased objects were ordinary garbage, and the purge had none of its own.
It then counted as complete at once, `--retention` too early. The runbook's next step, the run of a backup, therefore deleted nothing.
A purge also overtook ordinary garbage whose deletion had failed, or was that of a large table.

It was found by running the runbook after random changes, and searching every object as soon as the metric rose: 12 of 20 rounds without
a history still had the value, about half of them after a purge that had succeeded. None of 39 rounds with a history did.

**Fix.** Each purge has a batch in the garbage queue. If it has no garbage, that names an object that cannot exist, because an empty batch
would change the replay of existing logs. Garbage that is deferred while a purge is in the queue counts as that purge's.

The other rounds had dropped the table, whose purge fails with 42P01 once it has no history.
