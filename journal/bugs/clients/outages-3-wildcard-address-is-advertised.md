# A worker advertised 0.0.0.0

**Found by** an independent model tester of the operator's procedures, as a lead from reading.

**Cause.** Without `--advertise`, a worker announces the host of `--listen`. At a wildcard address, workers on other hosts connect to themselves.

**Fix.** The start is refused if a master is on another host. A cluster on one host works as before.

**Test.** `WorkerCommandTest`.
