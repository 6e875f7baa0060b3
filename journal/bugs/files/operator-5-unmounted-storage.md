# operator-5: a worker without the storage mount keeps its part of each checkpoint on its own disk

**Found by** an independent model tester of the operator's procedures.

**Symptom.** Checkpoints were published without a warning. After that worker's loss, neither the job nor a resume found its state.

**Cause.** A worker checked nothing in its storage, and an upload creates missing directories. A master wrote new markers into an empty mount point.

**Fix.** Heartbeat replies carry the storage's id and the leader's path. A worker checks both before it registers, and stops on a mismatch. Every access to the storage passes `GuardedObjectStore`, so a check that an outage has postponed still precedes the first write. Callers see a mismatch as an outage, so no job fails. The systemd unit starts after remote file systems. Cost: on a file system, one small read per access.

**Test.** `StorageCheckTest`; `MasterNodeTest.stopsWithoutTheStorageMountAndWritesNothing`.
