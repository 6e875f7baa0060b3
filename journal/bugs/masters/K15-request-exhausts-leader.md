# A request could exhaust the leader's heap

**Found by.** A known issue, which an independent model tester of clients and guards reproduced.

**Symptom.** A refused OR list ended a leader afterwards, as did a JAR of 200 MiB. A huge `CASE` kept its planner thread.

**Cause.** Calcite adds the text of the call to an exception at every level, also when it is cancelled. JARs were on the heap, compressed
and uncompressed. The parser summed all earlier positions for each `WHEN`. The heap was checked only by a thread that could be late.

**Fix.** Those messages are dropped at each level, JARs are streamed to files, and each `WHEN` has its own span. A planner pauses at its
cancellation checks once it has allocated 1/32 of the heap since the last sample. Large request bodies share a budget. A library call that
allocates without a cancellation check is still unbounded; no such script is known.

**Test.** `PlanningSupervisorTest.pausesPlannerWhileItsSupervisorIsDelayed`, `ExpressionLimitsTest`, `RequestMemoryTest` and
`JarClassLoaderTest`.
