# night-1: the night run takes a slow worker for an injected fault

**Found by** the model that ran the night run on 600 workers.

**Symptom.** After 40 workers had paused and 60 had died, the benchmark reported 84 silent and 73 gone. A run whose fault command did nothing could have counted.

**Cause.** `FaultObserver` took every state but `ALIVE` for an absence, also `EXCLUDED`.

**Fix.** An excluded worker counts as present.

**Test.** `FaultObserverTest.doesNotTakeSlowWorkerForFault`.
