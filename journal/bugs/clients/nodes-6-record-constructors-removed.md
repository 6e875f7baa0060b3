# Three API records lost their released constructors

**Found by** an independent model tester of clients, the master group and status.

**Symptom.** A program that constructs a `TaskTotals` failed with `NoSuchMethodError`.

**Cause.** `TaskTotals`, `StageStatus` and `StreamStatus` each gained a component.

**Fix.** They keep the released signatures as overloads. A record pattern needs the new component when it is recompiled.

**Test.** `RecordCompatibilityTest`.

Those constructors and their test were later removed, because they existed only for old programs. `TaskTotalsTest` asserts that one is missing.
