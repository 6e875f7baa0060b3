# The leader exhausted its heap while another master was down

**Found by** an independent model tester of the fixes to the master log.

**Symptom.** `OutOfMemoryError` in 2 of 2 runs, after 3 and 14 kills of a leader. 673b7305 survived one run of 7.

**Cause.** Unknown. Ratis retries a snapshot for a dead follower without a delay, which is the first suspect.

**Fix.** Not attempted.

**Test.** None. `members/tool_snapshot_crashes.py 3 420` shows it as a harness error.
