# resumes-6: a resume gives a table the columns of an older version

**Found by** an independent model tester of the fixes of resumes.

**Symptom.** A script that read a table both `FOR VERSION AS OF` and with a later column could not be resumed.

**Cause.** The fix of [linkage-13](linkage-13-resume-expands-asterisk-again.md) took the columns of the first scan of each name.

**Fix.** Only the reads of the current version give the resumed columns, and a fixed version keeps its own. A first attempt left such a table unbound, so its `*` exchanged moved columns again.

**Test.** `ResumedColumnsTest.resumesScriptThatAlsoReadsVersionWithFewerColumns` and `expandsAsteriskToFormerColumnsOfInputThatIsAlsoReadAtFixedVersion`.
