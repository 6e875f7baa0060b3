# Text formats: speed, and files as people save them

## Speed

`ConnectorBenchmark files` on 1 million scans, with compressed CSV added to its list. The figures are warm CPU nanoseconds per row in three runs of each
build, all at once on a shared host with a load average near 100.

| Case | Before | After | Change |
|---|---|---|---|
| Write CSV | 1,062, 1,112, 1,182 | 761, 741, 681 | Eight digits per word; numbers are not searched for quotes |
| Write JSON Lines | 1,072, 1,102, 1,072 | 961, 931, 951 | Eight digits per word |
| Write CSV, gzip | 8,763, 8,813, 9,023 | 2,554, 2,534, 2,514 | Level 1: 56 MB instead of 49 |
| Write CSV, zstd | 2,233, 2,434, 2,043 | 1,172, 1,302, 1,182 | The native library: 49 MB instead of 58 |
| Read CSV, zstd | 1,202, 1,292, 1,302 | 811, 881, 781 | The native library |
| Read CSV | 831, 881, 771 | 971, 881, 891 | The checks for locale spellings. Plain files now bypass them, which was not timed |

On S3, text was read in sequential 2 MiB requests. A split now has up to four in flight; that gain was not measured by itself.

## Spreadsheet files

Of 74 variants of a CSV file, 33 gave the clean file's rows; now 44 of 74 do (the set depends on which pass). No variant was misread before or after. For JSON
Lines it is 26 and 29 of 51. The other variants change a value on purpose, or fail with the line and the cause.

Declared column names make a delimiter and a title unambiguous, so both are detected. The first version also skipped titles without a column list, by counting
empty cells. It took `id,,,` and the row after it for titles and lost them silently, so it now asks for `csv.skip-lines` there.

A slash date is never guessed from a day above 12, because the splits of one file would disagree. Rows of only delimiters and `""` in a file that quotes
everything remain errors that name an option: Keelson's own writer produces the first for a row of NULLs, and the second may be an empty string.
