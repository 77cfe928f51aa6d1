# Decisions on the caveats of import

Release 2's manual had sentences that describe a guess or a loss under default settings. Each was fixed, refused, or kept for a reason.

## Refused

| Caveat | Rule now | Cost |
|---|---|---|
| `1.234` had a decimal point in a comma-delimited file | It is ambiguous with any delimiter. PostgreSQL reads a point, but it also refuses `1.234,5`; import accepts that, so it must not guess. Whole amounts with grouping points loaded 1,000 times too small | A file whose only fractions look like that needs `--decimal-separator`. Export marks its files |
| `Bob,Rome` or `Bob,,` above the header was a title | A line that could be a row is a title only above an empty line, as `Account,12345` already was. The sample of 1,000 rows and the limit of five titles [are still needed](bugs/bug-V01-rows-above-an-empty-line.md) | `Customers,,` directly above the header needs the new `--header-line`, unless a typed or `NOT NULL` column excludes a row |

Keeping the exception only for columns of scale 3, which PostgreSQL's own output has, would still be a guess.

The mark costs import one more pass. Three million rows of four columns, three alternating runs, on 32 cores at load 18, in seconds:

| Amount | Export, before | After | Import, before | After |
|---|---|---|---|---|
| `numeric(12,3)`: now marked | 0.63 to 0.72 | 0.53 to 0.56 | 0.84 to 1.10 | 1.40 to 1.47 |
| `numeric(12,2)` | 0.58 to 0.73 | 0.69 to 0.73 | 0.83 to 0.99 | 0.88 to 1.11 |

Of 141 variants of two sample files, none loaded wrongly. One showed a mistake in the first rule for titles: it refused Excel's `sep=,`.

## Kept

| Caveat | Reason |
|---|---|
| A pipe whose writer fails at a line end commits a prefix | The bytes and the end of the pipe equal those of a complete shorter file, so no reader can detect it. `COPY FROM STDIN` does the same. A replaced partition now has the check of [N05](bugs/bug-N05-truncated-file-replaces-partition.md) |
| A narrow line of one text, a sentence, or a label with a colon is a title | It lacks fields, so it is no valid row of the file, for import or for `COPY`. Nothing distinguishes `Bob` from the title `Invoices`, and `COPY ... HEADER` skips any first line |
| `1.25E7` is exact | The stored number is the written one, as in PostgreSQL's `numeric`. A writer's rounding is as invisible here as in `12500000`. Java and R write exact integers like this by default, and refusing them was I15 and I63. The default forms of writers that round stay refused |
| A total with an unknown label or a valid key loads | It is a valid row, and `COPY` loads it |
| An ambiguous number or date follows the file's other values | A file that mixes notations without a contradiction equals one that does not |
| A number is rounded to its column's scale; a float widens exactly | As `COPY` and a cast do |
| A quoted address of two lines is one value; `NA` below an unquoted header is text | As RFC 4180 and `COPY` read them |
| A missing column gets its default; an empty file without a header has no rows | As with `COPY`. Import also reports the column |
| A directory's `.` and `_` names, `.partial` files and empty `part-` files are skipped | Their writers define them as metadata, uncommitted or without rows |
| Import keeps the apostrophe of `--spreadsheet` | Not a default, and that option's purpose is to change the text |
