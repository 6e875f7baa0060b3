# record-2: a load key from a variable of `EXECUTE IMMEDIATE` is ignored

**Found by** an independent model tester of the clients' request history.

**Symptom.** A script ran the `SET` of its load key with `EXECUTE IMMEDIATE '${setting}'`. Two submissions both committed their rows. That breaks P14.

**Cause.** `ScriptOptions.findValue` parses a script only if its text has the option's name, or a `SET` with a variable. The planner accepts the option, and the submission takes no key.

**Fix.** `findValue` parses every script that has a variable.

**Test.** `LoadKeyOptionTest.findsAKeyWhoseStatementIsAVariable`.
