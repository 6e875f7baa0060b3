# A quoted `sep=;` line became the CSV header

**Found by** an independent model tester of queries.

**Symptom.** The real header became a row of an inferred table.

**Cause.** The hint was recognized only as exactly five bytes.

**Fix.** The line may be quoted, or padded with its delimiter.

**Test.** `TextVariantsTest.infersDelimiterFromRecordsOrHint`.
