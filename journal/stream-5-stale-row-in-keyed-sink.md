# An update left a stale row in a keyed sink

**Found by.** An independent model tester of stream state.

**Symptom.** A contract moved to another customer between two runs. A corrected parcel was then on both invoices.

**Cause.** A bounded table was retained only for operators with stores, although a keyed sink is state too.

**Fix.** A table is also retained if it decides the key or the existence of updated rows in a sink. A changed key expression is refused for
the same reason. [An exception](resume-4-changed-file-blocks-resume.md) applies to tables that do not decide the key.

**Test.** `ResumedStreamTest.keyedSinkRetainsTableThatDecidesItsRows` and `refusesChangedSourceOperatorSinkKeyOrEventTime`.
