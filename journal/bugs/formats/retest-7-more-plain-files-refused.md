# Further plain text files are refused

**Found by** an independent model tester of the fixes to file sources.

**Symptom.** An unnamed inner CSV column, a mixed column that starts with a word, or JSON events with a list of names and a second array need a change of the table.

**Cause.** They have the forms that texts-2, texts-3 and texts-8 found to be misread.

**Fix.** None. Accepting them would bring those wrong answers back.

**Test.** `TextVariantsTest` asserts such refusals.
