# The soak test hung after a nemesis failed

**Found by** the project's own review of the soak test.

**Symptom.** The command printed nothing and never ended.

**Cause.** It checked the nemesis threads only between batch runs, and an unrepaired fault blocked the current run.

**Fix.** A failed nemesis prints its stack trace and exits with 1. Shutdown hooks stop the servers.

**Test.** No automated test.
