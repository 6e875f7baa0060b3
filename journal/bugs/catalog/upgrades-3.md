# A leader of e39a200f takes the inputs of a later release's job as changed

**Found by** an independent model tester of upgrades, with leaders of both releases in turn.

**Symptom.** A leader of e39a200f replaced the job of every materialized view that a later leader had submitted. It would also count a resume of such a stream job as an edit,
and fill a view again if it plans the query differently.

**Cause.** `CatalogDependency` got the field `meaning_digest`. That release compares the whole message, and the equality of Protobuf messages includes unknown fields.

**Fix.** The digest is stored beside the dependencies, in `Submission.meaning_digests`. Writing the field only with protocol version 7 had caused rollout-8.

**Test.** `CatalogDependenciesTest.comparesDependencyOfE39a200fByItsStoredEntry`.
