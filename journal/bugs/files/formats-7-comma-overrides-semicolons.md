# One comma in a header overrode its semicolons

**Found by** an independent model tester of file formats.

**Symptom.** Fields were split at decimal commas, and `sep=;` became the header.

**Cause.** Without a column list, the first delimiter that gave two fields won.

**Fix.** The delimiter that also fits the first 32 records wins, and several such delimiters are an error. A `sep=` line names the
delimiter.

**Test.** `TextVariantsTest.infersDelimiterFromRecordsOrHint`.
