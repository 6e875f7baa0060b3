# More plain text files were refused

**Found by** an independent model tester of file formats and sources.

**Symptom.** A telephone number or postcode in the first row, a declared name as a value, or a file of other events needed a change of the table.

**Cause.** The fixes of formats-3, formats-6 and readers-9 ask wherever two readings are possible. readers-4 had been removed from the known issues although it still showed.

**Fix.** An exception for words with several numbers misread titles, and was removed (retest-2). The refusals stay, and are known issues again: each file has the form of one that was silently misread before,
so accepting it would bring that wrong answer back.

**Test.** `TextReaderWarningsTest` and `TextVariantsTest.readsFileOfOtherEventsOrNamesTheDeclarationThatDoes`.
