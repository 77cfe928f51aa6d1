# Recovery points

**Problem.** `reincarnate` ranked damaged histories by their tables and intact rows. Bugs R100 to R103 and R120 to R128 were mostly
corrections of that ranking, which cannot be right: no comparison shows where rows have moved. And a copy that lacked one new table
version could only drop that table, although the commit before was complete.

**Decision.** One search replays every series of readable slots, and both commands list the results. That deleted the ranking, the
reader that faked `checkpoint`, five ways to read a log, and the counting of rows in each block.

| Search for the newest complete commit | Result |
|---|---|
| Check each earlier commit | Not built: one check of 250 TB takes minutes |
| Bisection | Not built: old positions are damaged too, by collection |
| **Go back to before the transaction of each damaged object, and check that** | Built. Each object's ID names its transaction. A missing parent hides its children, so it takes up to 8 steps |

The value of an older point ends with that of the newest one. Otherwise a value from an incomplete copy would still select its
position after more of the copy had arrived (R128).
