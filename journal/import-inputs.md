# Compressed files, pipes, directories and files without a header

## Problem

Release 1 refused gzip, zstd, pipes, directories, files without a header and pandas' default CSV. The CSV reader reads a file
up to four times: for the header, for the meaning of backslashes, for a notation, and for the rows.

## Choices

| Question | Choice | Why not the alternative |
|---|---|---|
| Reading a pipe or a compressed file again | One copy in a temporary file without a name | Decompressing for each pass multiplies its time, and a pipe has one pass. Deciding from a prefix would let a later `C:\data` contradict rows that are already sent |
| When a pipe is read | Before the transaction | Its writer could otherwise hold the table's lock for any time |
| A file without a header | Only with `--no-header` or `--columns` | A header in another language would load as a row, and two integer columns in another order would be exchanged, both silently |
| pandas' unnamed first column | Skipped if it counts the rows from 0, or if it holds integers and the file has every column of the table | An unnamed index can be the key, whose column would silently get its default |
| Delta Lake, Hudi and Spark's streaming output | Refused | Their directories keep the files of deleted rows |
| Formulas in an export | A leading apostrophe, only with `--spreadsheet` | It changes the value, and plain CSV must import as the same rows |

## Speed

Three million rows of four columns, on the `fast` store and a 32-core machine with a load average of 40. One run each, in seconds.

| Import of CSV | gzip | zstd | A pipe | Export of CSV | With `--spreadsheet` |
|---|---|---|---|---|---|
| 1.17 | 2.29 | 1.58 | 1.48 | 0.74 | 1.70 |

Decompression precedes the load instead of overlapping it, which is the whole difference.
