# A job waited for a silent worker's output of `RAND`

**Found by** a model's review of the documented limits.

**How it showed.** A job stalled for 35 to 60 s if a silent worker held the only copy of an output of `RAND` or `UUID`.

**Cause.** The backup attempt drew other values. Using them would restart the stage and its readers, which a pause must not cause.

**Fix.** A batch job's plan has a random seed, from which each task derives its generators. A backup now has the same digest and replaces the output.
The digest check is unchanged, so a rerun that differs is still safe. That remains the case for random Java functions, for jobs of earlier releases, and
where a spill changes the order of the calls; such a job still waits, because a pause cannot be told from a loss sooner. Readers may have consumed the old rows, so using other ones means
discarding the stage, and a pause under 30 s must discard no output.

**Test.** `TaskRandomTest`. `ShuffleFaultTest.readersOfRandomValuesAgreeAfterRecomputation` also runs with a Java function, so it still covers reruns that differ.
