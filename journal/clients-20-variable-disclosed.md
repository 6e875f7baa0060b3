# Values of environment variables were disclosed

**Found by.** An independent model tester of clients and guards.

**Symptom.** An error quoted a password after a wrong separator in a JDBC URL. A variable in a sink's path was in the master log.

**Cause.** The driver took the password as a part of the user or database name. The log identifies tables by their resolved locations.

**Fix.** Such a URL is refused without being quoted. The second part is open, and no fix was built. A resolved location is also in file
lists, checkpoints, pins and errors, so encrypting the identity would not suffice, and refusing variables in locations would break
documented scripts.

**Test.** `PostgresUrlTest`. `variable_in_path_is_stored.py` is the expected failure for the open part.
