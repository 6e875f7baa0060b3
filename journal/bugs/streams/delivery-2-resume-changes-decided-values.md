# A resume with another column list changed decided rows

Found by an independent model tester of commits and sinks. An unpublished row lost its discount and got NULL instead of a DEFAULT.

**Cause.** A staged row does not record its statement's column list, so the committer applied the list of the new script.

**Fix.** While a job has unpublished commits, an edited script must omit the same columns, as it must already declare the same ones.
An unchanged script is always accepted, because earlier releases did not record the list.

**Test.** `ResumedStreamTest.comparesOmittedColumnsOfSinksWithDefaults`.
