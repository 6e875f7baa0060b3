# A DATE column dropped the time of day

**Found by** an independent model tester of file formats.

**Symptom.** `2027-01-31T23:30:00-05:00` was read as January 31.

**Cause.** Readers used the conversion of `CAST`.

**Fix.** A time other than midnight in UTC is an error, also in a partition value, as is a partition value that a DECIMAL would round.

**Test.** `TextVariantsTest.refusesDateWithTimeOfDay` and `refusesPartitionValueThatItsTypeWouldChange`.
