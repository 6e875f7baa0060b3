# Maintenance stops an appending job as a restore

**Found by** an independent model tester of the fixes to sinks and scheduling.

**Symptom.** A false `SINK_CONFLICT`. 272d3c3b continues.

**Cause.** Since the fix of brokers-1, `AppendHistory.hasEarlierState` takes a larger row count for an earlier state after the table's file has changed.

**Fix.** Not attempted.

**Test.** The known issue `final/maintenance_stops_append.py`.
