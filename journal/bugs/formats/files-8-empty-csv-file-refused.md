# A CSV file without records failed an inferred table

**Found by** an independent model tester of queries.

**Symptom.** One file with only a line break, a byte order mark or an empty gzip stream made the table unreadable.

**Cause.** Each sampled file had to have a header.

**Fix.** Such a file adds no columns. Only a table without any needs a column list.

**Test.** `TextVariantsTest.infersColumnsBesideFileWithoutRecords`.
