# The shell omitted the replacement of a view

**Found by** the model that made dependent views read a replaced view's latest definition, from reading the code.

**Symptom.** After a table was replaced, a query of a view used the old definition of another view that it reads.

**Cause.** The shell then sends only the views that a statement needs, and looked for their readers only among later definitions.

**Fix.** A view is sent with all its replacements, and with the views that those read.

**Test.** `ShellScriptTest.sendsReplacementOfAViewThatAnEarlierViewReads`.
