# A query of named columns fails at an unnamed CSV field

**Found by** an independent model tester of file readers.

**Symptom.** A query that names every inferred column fails at an unsampled value of an unnamed field. An unnamed field of NULL literals became a column.

**Cause.** A source learns which columns are read, but not whether `*` selected them. The search for padding ignored `csv.null-literal`.

**Fix.** NULL literals are padding. The planner tells a source about a plain `*`, and only a star makes the value of an omitted unnamed field an error.
That now includes `* EXCEPT`, which dropped such a value silently.

**Test.** `TextVariantsTest.omitsUnnamedFieldOfNullLiterals` and `reportsValueOfUnnamedFieldOnlyIfStarSelectsIt`.
