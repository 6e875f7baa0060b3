# Weakened tests, and gaps in the coverage

**Found by** a model's review of the project's record at e39a200f. None is a known fault of the product, but each can hide one. L43 to L46, L50 and L66 have their own notes.

| Id | Weakness | State |
|---|---|---|
| L41 | `TestCluster.waitUntil` allowed 300 s. | Fixed: it allows 90 s again. |
| L42 | The billing scenario kills Debezium only after it has stored its offsets. | Unchanged. `DebeziumTableTest` covers crashes and repeated snapshots separately. |
| L47 | `RollingRestartTest` has no restarts beside short queries, and accepts the exit of a refused node. | Open |
| L48 | `HelmChartTest` waited until a terminated worker was no longer `SUSPECT`. | Fixed with [L36](../masters/L36-status-of-restarted-and-drained-nodes.md) |
| L49 | The history check obtains its required kinds of operation after the faults have ended, so it can miss starvation. | Open |
| L51 | `TableLifecycleModelTest` had two seeds, and avoids the states in which delta-rs returns wrong rows. | It has four seeds again. Those states are the known issue L62. |
| L52 | `WebUiTest` waits for six live nodes and accepts any leader, so it can miss needless elections. | Open |
| L53 | `known-issues/run` succeeded after a harness error, and after a pass of a script that depends on timing. | It fails after two harness errors of one script. Such a pass is still only reported. |
| L54 | Java tests have replaced about 300 regression scripts, which CI therefore cannot run. | Unchanged |
| L55 | The long history checks and the soak test preceded the last fixes, and CI omitted the `VIEWS` scenario. | `StatementHistoryTest` runs that scenario. [The history check](../../../docs/history-check.md) describes the long runs. |
| L56 | No history check covers P4, P8, P9, P11 to P13, P15 or P20 to P22. Grants had no test per endpoint, and several real environments had never been used. | `EndpointAccessTest` covers the endpoints. The history check's gaps remain, and no real identity provider has been tested. |
| L57 | The fuzzers generate no NaN, overflow, late event or join of a stream with a bounded table, and too few rows for some optimizer rules. | Open |
| L65 | The tests of a replay with wrong times set an option or the original arrival times. | The default's behavior is the known issue K7. |
