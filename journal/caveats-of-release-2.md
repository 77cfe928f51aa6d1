# The caveats of release 2

A model-run review listed each sentence of release 2's manual that describes a wrong result, a loss or a leak under
default settings. A caveat stays only if no program can detect its case, or if PostgreSQL does the same.

| Caveat | Decision | Reasons |
|---|---|---|
| MinIO loses an acknowledged commit | Fixed for late slot writes. Undetectable if `lease` is replaced in the same takeover | [N01](bugs/bug-N01-late-conditional-write.md) |
| A copy of release 1 lacks its last commit | Refused | [R125](bugs/bug-R125-release-1-copy-without-last-slot.md) |
| A deletion in flight damages a restored bucket | Undetectable. The manual restores into an empty prefix, which excludes it | [Restores](restore-caveats.md) |
| Unlisted slots are replayed over a backup | Refused if a later primary wrote them; otherwise equal to a later copy | [Restores](restore-caveats.md) |
| `reincarnate` accepts a corrupt large block | Refused up to 8 GiB. Above that it reports the unchecked blocks, and a read of a corrupt one fails | [Restores](restore-caveats.md) |
| A failed pipe commits a prefix; `1.25E7` is exact | Undetectable, and as in PostgreSQL | [Import](import-caveats.md) |
| A narrow line is a title; `1.234` has a decimal point | Refused where ambiguous | [Import](import-caveats.md) |
| Import loads totals, and keeps `\n` | Refused | [I120](bugs/bug-I120-grand-total-after-missed-subtotal.md), [I121](bugs/bug-I121-copy-text-with-other-delimiter.md) |
| JDBC converts values to a former type | Fixed | [T102](bugs/bug-T102-jdbc-retry-declares-old-type.md) |
| An old `timestamptz` default depends on the session | Refused | [Defaults](defaults-and-cursor-privileges.md) |
| Another scale, a false NULL, 0 for -0, constant grouping keys | Fixed or refused | [Values](value-differences.md), [keys](grouping-set-keys.md) |
| COMMIT succeeds where PostgreSQL fails it | Fixed | [T65](bugs/bug-T65-held-cursor-error-after-commit.md) |
| Unbounded staleness with an unknown candidate | Fixed for an alias. Undetectable behind a partition | [Protocol](protocol-caveats.md) |
| A stale read on the primary after a hidden pause | Undetectable without `latest` | [Protocol](protocol-caveats.md) |
| Late uploads, and the blocks of a damaged manifest, stay in the bucket | Fixed for failed transactions. `verify` lists the rest | [Protocol](protocol-caveats.md) |
| A versioned bucket keeps deleted data | Not a default | [Protocol](protocol-caveats.md) |
| Index builds run outside the budget | Fixed for background builds. Those of statements are bounded, and stay on the list of bugs | [M94](bugs/bug-M94-index-builds-outside-budget.md) |
| An open cursor keeps a revoked privilege | As in PostgreSQL 18 | [Cursors](defaults-and-cursor-privileges.md) |
| An emulator that is started by hand is open to other users | Fixed | [Local privacy](local-privacy.md) |
