# Three column layouts, immutable batches and slices

These choices were made before any code ran, so this entry gives reasons, not measurements. The alternatives were not built.

**Three layouts.** Every type of up to 64 bits, doubles included, is a `long[]`; wide decimals are two of them; everything
else is bytes. A class per SQL type would halve the memory of INTEGER columns in flight, but would multiply every gather,
hash, sort, join and codec loop by eight. Batches fit the L2 cache either way, and data at rest is bit-packed, so the width
costs little. NULL rows hold zero and doubles are canonical, so equality is bit equality in every operator.

**Immutable, garbage-collected batches.** Reused buffers would avoid zeroing and cache misses in the young generation. They
would also make every operator that keeps rows copy them, and make a DAG with two consumers unsafe. With immutable batches a
projection or a one-to-one join passes columns through untouched. Reuse was added later, for consumers that permit it; see
[packed-rows.md](packed-rows.md).

**A stage is a DAG of operators, pushed by one thread.** A view with several consumers is then computed once inside one task.
A pull model needs a buffer at every fork.

**Everything that a task reads is a slice**: a range of partitions from a range of maps. Shuffles, broadcasts, skew splits and
stored views are special cases, so the scheduler has one lineage rule and the worker one fetch path.

**The planner is a pure function of logged state and measured sizes**, and the stages that it returns are logged. Logging
only the sizes and replanning after a failover would make the log smaller, but a rolling upgrade would then need two
planner versions to agree exactly.
