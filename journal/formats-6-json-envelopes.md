# JSON envelopes were read as rows of NULLs

**Found by** an independent model tester of file formats.

**Symptom.** pandas exports and paged downloads gave one row of NULLs.

**Cause.** Only a single record with a top-level array of objects was refused.

**Fix.** `EnvelopeDetector` refuses a file in which no record has a column while nested values have the columns' names.

**Test.** `TextVariantsTest.refusesEnvelope`.
