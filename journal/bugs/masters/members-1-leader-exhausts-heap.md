# The leader exhausted its heap while another master was down

**Found by** an independent model tester of the fixes to the master log.

**Symptom.** `OutOfMemoryError` in 2 of 2 runs, after 3 and 14 kills of a leader. 673b7305 survived runs of 7 and 16, and 272d3c3b one of 25, so it may be a regression.

**Cause.** Unknown. Ratis retries a snapshot for a dead follower without a delay, which is the first suspect.

**Fix.** Not attempted.

**Test.** None. `members/tool_snapshot_crashes.py 3 420` shows it as a harness error.
