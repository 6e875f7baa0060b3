# A nested JSON number changed its text

**Found by** an independent model tester of file formats.

**Symptom.** `0.00000050` was read as `5.0E-7`.

**Cause.** Nested values went through a tree of parsed numbers.

**Fix.** `NestedJson` converts tokens and keeps their text, as the top level does.

**Test.** `TextVariantsTest.keepsTextOfNestedValues`.
