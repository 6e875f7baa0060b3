# stalls-2: a new JVM deadlocks while all carriers of virtual threads wait for a class

**Found by** the history check with `--tls` and seed 500 at ff2df22a, on Temurin 25.0.3. It showed in one of 28 history checks.

**Symptom.** A master became the leader 5 s after its start, and stopped logging and answering 2 s later. The others took over. After the check had restarted both of them, they waited for its log position (K20), so the group had no leader for the remaining 17 minutes.

**Cause.** The thread dump shows this cycle:

1. A planner's platform thread initializes Parquet's `ColumnChunk`, and waits for the monitor of a `JarFile` to load a class.
2. That monitor's owner, another planner, waits for the monitor of the JDK's `CleanerImpl.CleanableList`.
3. That monitor has no owner. A virtual thread that opens a file is runnable at its entry, but has no carrier.
4. All four carriers are pinned by virtual threads of `ParallelRequests` that read Parquet footers, and wait for the initialization of `ColumnChunk`.

Every later class load from that JAR blocks too. JDK-8369019 concerns this pinning. e39a200f has the same virtual threads, and so do workers, which may explain rollout-9.

**Fix.** No node or client starts a virtual thread; see [platform-threads.md](../../platform-threads.md). A program without Keelson's classes deadlocks in the same way with four carriers.

**Test.** `ModuleOrderTest.noClassUsesVirtualThreads` and `LibrariesTest.noLibraryStartsVirtualThreads`.
