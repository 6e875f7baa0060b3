# Plain text was refused as a malformed variable

**Found by** an independent model tester of clients, the master group and status.

**Symptom.** The regular expression `\${1,4}` and the template `${amount, number}` were refused, although the releases accept them.

**Cause.** Any letter or digit after `${` counted as the start of a variable.

**Fix.** Text other than `${key}` is refused only if it names a key that `-D` defines, or has the form `${key:-default}`, which is meant to work without a definition.

**Test.** `ScriptPlannerTest.keepsTextThatNamesNoDefinedVariable`.
