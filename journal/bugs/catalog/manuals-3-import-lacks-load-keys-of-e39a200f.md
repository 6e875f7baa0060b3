# manuals-3: a load of e39a200f commits again after IMPORT CATALOG

**Found by** an independent model tester of the operator's tools.

**Symptom.** A cluster of e39a200f ran a keyed load, and lost its masters' disks. A new cluster imported its catalog, and committed the same load again.

**Cause.** That release keeps the key of a job in its history only in the master log.

**Fix.** None is possible. After the load, no file of the storage or of the table has the key. Refusing every keyed load after such an import would stop all later loads too. An upgraded leader stores the keys of its whole history, so the upgrade ends the exposure.

**Test.** `system-tests/known-issues/upgrades/import_lacks_former_load_keys.py`.
