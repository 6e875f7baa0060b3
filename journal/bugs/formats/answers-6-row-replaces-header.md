# A row replaced a CSV header with empty cells

**Found by** an independent model tester of the SQL and file fixes.

**Symptom.** The rows up to a value that equals the column name were lost, or the file was refused.

**Cause.** The fix of formats-3 preferred the record with more values among those with equally many declared names.

**Fix.** Only a record with more declared names replaces a header. In a tie, a record that repeats the name in its own field is a row. If it
has the name elsewhere, adds several values, or directly follows a possible title, the error asks for `csv.skip-lines`, which may be 0.

**Test.** `TextVariantsTest.keepsRowThatRepeatsNameOfPaddedHeader` and `asksWhichOfTwoRecordsWithAllColumnsIsHeader`.
