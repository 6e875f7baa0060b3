# An update left a stale row in a keyed sink

**Found by.** An independent model tester of stream state.

**Symptom.** A contract moved to another customer between two runs. A corrected parcel was then on both invoices.

**Cause.** A bounded table was retained only for operators with stores, although a keyed sink is state too.

**Fix.** A table is also retained if it decides the key or the existence of updated rows in a sink. A changed key expression is refused for
the same reason. An inner join before a keyed sink therefore no longer sees new rows at a resume; a `LEFT JOIN` that supplies only other
columns does.

**Test.** `ResumedStreamTest.keyedSinkRetainsTableThatDecidesItsRows` and `refusesChangedSourceOperatorSinkKeyOrEventTime`.
