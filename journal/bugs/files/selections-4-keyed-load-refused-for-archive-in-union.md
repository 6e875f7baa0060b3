# selections-4: a keyed load is refused if an archive in its union lacks the day

**Found by** an independent model tester of recent fixes.

**Symptom.** A view unites an archive with the current files, and a load reads one day from it. The load is refused after that day's upload, and the error names the archive. e39a200f runs it.

**Cause.** Each table of a union needs a file that the condition selects. Since the fix of throttles-4, that also holds for a view with several uses. The plan is the same as for two regions, of which one has yet to upload.

**Fix.** Open. `scan.on-missing-files` = `ignore` on the archive keeps the check of the current files.

**Test.** `system-tests/known-issues/files/keyed_load_refused_for_archive_in_union.py`.
