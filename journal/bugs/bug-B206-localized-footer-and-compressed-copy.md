# B206: Import loads a localized row count without parentheses as a row, and loads both `x.csv` and `x.csv.gz` of a directory

- State: open
- Test: none yet; the two cases below reproduce it
- Priority: 3
- Workaround: Remove the footer, and keep one copy of each file in the directory.

**Found by** a model-run test.

**Symptom.** In a file with one text column, the last line `2 Zeilen ausgewählt.` becomes a row. A directory with `part-00000-abc-c000.csv` and `part-00000-abc-c000.csv.gz` loads the rows twice.

**Cause.** By reading: `parse_row_count_footer` accepts unknown words only in parentheses, and `normalize_path` in `commit_markers.cpp` ignores the extensions only of names with `-tid-`.
