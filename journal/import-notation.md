# Reading CSV without guessing

## Problem

`01/02/2026` and `1.234` each have two readings, and a wrong one loads without any error.

## Options

- **Infer from the delimiter or the locale** (semicolons imply decimal commas). Rejected: a guess.
- **Sample the first rows.** Rejected: a file sorted by date has no day above 12 for its first 40%.
- **Refuse each ambiguous value.** Safe, but refuses almost every real day-first file.
- **Let the file decide.** Chosen. At the first ambiguous value, a second reader looks for any value
  with one reading. Every other value must then agree. A file in ISO notation is read once.

Releases 1 and 2 made an exception for `1.234` in a comma-delimited file. [It was deleted](import-caveats.md).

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

`BlockParser` was later replaced by `parse_csv_record`: it drops an escape's backslash, so that `\N`
and `N` look the same, and it accepts text after a closing quote without a report.

## Backslashes, NULL and empty rows

MariaDB's `C:\\data` and `\N`, and a spreadsheet's `,,`, are also what `fenceline export` writes for the
text `C:\\data`, the text `\N` and a row of NULLs. The files can be identical byte for byte, so no rule
in the importer alone both refuses the first and round-trips the second.

- **Treat a minimally quoted file as literal.** Rejected: MariaDB without `ENCLOSED BY` quotes nothing,
  and a trailing empty line of a one-column file would become a row.
- **Quote each field that has a backslash.** Rejected: so does `OPTIONALLY ENCLOSED BY`, and a row of
  NULLs has no other spelling that `COPY` reads.
- **A byte order mark or a trailer.** Rejected: spreadsheets write the first, and other readers load
  the second as a row.
- **Quote only the first column name.** Chosen: every CSV reader sees the same values. Only files with
  an ambiguous value get it, so the header of other exports is unchanged. Export knows that only at the
  end, and then moves the file's content by two bytes.

Another writer produces the mark only if the first name needs quotes, or the file has one column,
and no other field has unnecessary quotes. Such a file is read as export would have meant it.

Finding the escape style takes one more pass over the file's lines, before the first row is parsed.

## Wrong guesses and bugs

- `BlockParser` was expected to consume nothing from an incomplete record. It returns Invalid when it
  also has to count the columns, so every quoted line break failed.
- Of 79 variants of a sample file, one loaded wrongly: with `, ` as the delimiter, text kept the
  space. The header now decides whether that space belongs to the delimiter.
