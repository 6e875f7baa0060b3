# scheduling-1: A rejected S3 key failed an upload

- **Found by:** an independent model tester of the scheduler's fixes.
- **Symptom:** A batch job failed during a key renewal of 10 s.
- **Cause:** The refusal of an upload arrives without the body that names the error.
- **Fix:** A GET after an unnamed refusal tells rejected keys from a missing permission.
- **Test:** `S3ServerFaultsTest.classifiesRefusedUploadByResponseToGet`.
