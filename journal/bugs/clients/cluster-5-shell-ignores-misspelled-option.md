# The shell ignored a misspelled option

**Found by.** An independent model tester of the scheduling and client fixes.

**Symptom.** With `-D batch.task.timeot=...`, statements ran without the option and without a message.

**Cause.** The fix of clients-17 treated every unknown key as an unused variable.

**Fix.** An unused key with the prefix of an option is sent, so the planner refuses it. That includes a variable such as `batch.date` until
a statement uses it, as in the last release. A misspelled prefix cannot be distinguished from a variable, so the shell lists all keys that
are not options at startup.

**Test.** `ShellScriptTest.sendsMisspelledOptionSoThatThePlannerRefusesIt`.
