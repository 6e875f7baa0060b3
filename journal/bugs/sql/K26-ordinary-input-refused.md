# A column in another letter case and the number 5.000 were refused

**Found by** earlier model tests of ordinary input.

**Symptom.** An INSERT that declared `id` for the Delta column `Id` failed, as did the JSON number `5.000` as a BIGINT.

**Cause.** Delta columns were compared exactly, and the rule for thousands separators in CSV applied to JSON numbers.

**Fix.** The planner adopts the table's letter case, so that other engines find the columns in the new files; this reads the log once more
per sink. An unquoted JSON number never has a group separator.

**Test.** `DeltaSinkPlanningTest.writesColumnsInLetterCaseOfTable` and `TextVariantsTest.readsWholeJsonNumberAsInteger`.
