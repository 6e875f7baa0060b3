# The second resume after an upgrade swapped aggregates

**Found by.** An independent model tester of the operator's procedures.

**Symptom.** The totals were 100, 101, 102 and 73001.

**Cause.** The first resume kept the old plan but gave it the new ids, because the types agreed. The second found equal ids and ran the new
plan on the old columns.

**Fix.** State is matched by descriptions that derive from both physical plans, never by ids. A kept plan is kept at every resume, so a
script whose state this version plans differently cannot be edited.

**Test.** `ResumedStreamTest.unchangedScriptKeepsPlanWithOtherColumnOrderAtEveryResume`.
