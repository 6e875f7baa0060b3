# The group labels above an inferred CSV header became its names

**Found by** generated variants of a sample file.

**Symptom.** Below `Details,,,Values`, the real header was read as a row.

**Cause.** Only a first record with mostly empty names was taken for a possible title.

**Fix.** If the next record names more fields, has no number and precedes one, the error asks for `csv.skip-lines`, which may be 0.

**Test.** `TextVariantsTest.asksWhichLineOfGroupedInferredHeaderHasNames`.
