# Reading CSV without guessing

## Problem

`01/02/2026` and `1.234` each have two readings, and a wrong one loads without any error.

## Options

- **Infer from the delimiter or the locale** (semicolons imply decimal commas). Rejected: a guess.
- **Sample the first rows.** Rejected: a file sorted by date has no day above 12 for its first 40%.
- **Refuse each ambiguous value.** Safe, but refuses almost every real day-first file.
- **Let the file decide.** Chosen. At the first ambiguous value, a second reader looks for any value
  with one reading. Every other value must then agree. A file in ISO notation is read once.

One assumption remains: in a comma-delimited file, `1.234` for a column with at least three decimals
has a decimal point unless the file shows otherwise. Without it, the output of `fenceline export` would
be refused.

## Parsing

Arrow's table reader needs a fixed column count and reports rows, not lines. The import calls its
`BlockParser` for one record at a time instead, converts values with the server's own input
functions, and sends binary COPY. So the client knows the line and column of every bad value.

3 million rows of 7 columns (218 MB), one run each, on a machine at load 50:

| Command | Seconds | Client CPU seconds | Client memory |
|---|---|---|---|
| Import CSV | 7.0 | 6.4 | 55 MB (the same for 300,000 rows) |
| Import Parquet | 2.2 | 1.5 | 113 MB |
| Export CSV | 1.2 | 0.4 | 54 MB |
| Export Parquet | 4.6 | 4.5 | 205 MB |

The single client thread limits the CSV import. A clean file can use `COPY`, which the server parses.

## Wrong guesses and bugs

- `BlockParser` was expected to consume nothing from an incomplete record. It returns Invalid when it
  also has to count the columns, so every quoted line break failed.
- Of 79 variants of a sample file, one loaded wrongly: with `, ` as the delimiter, text kept the
  space. The header now decides whether that space belongs to the delimiter.
