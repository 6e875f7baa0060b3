# A stored view read another column after a schema change

**Found by** an independent model tester of tables and the catalog.

**Symptom.** After `ADD COLUMN`, a view of `SELECT *` over a join returned the new column under the name of an old one. `DISTINCT *`, `NATURAL JOIN`, unions, alias lists and correlated names changed their meaning too.

**Cause.** The text of the view was bound to the current columns, and only its outermost result was matched by name.

**Fix.** A view stores the columns of its inputs (`ViewDefinition.inputs`), and `ViewInputs` binds the query to those. A lost column becomes a NULL, and the view fails if column pruning keeps that NULL. The entry grows by the columns of its inputs, and replacing a view after a change of them changes its entry. An older view has no such record: `StoredViewColumns` refuses it if its result columns have changed and a clause or a repeated name may depend on that. Once protocol version 7 is active, `ViewInputRecorder` gives such a view the current columns of its inputs. The record keeps the entry's version and is no part of a stream job's dependencies, so no reader restarts. An input that has changed before then keeps the meaning that e39a200f gave it: neither the entry nor the table records when the view was created. The table's history does not help, because a view that was created before an `ADD COLUMN` has the same definition as one that was created after it, and a refusal would also hit the second.

**Test.** `ViewBindingModelTest`; the scenario "A view binds its query" of `CatalogStatementTest`; `CatalogStorageTest.readsViewOfEarlierReleaseUnlessAddedColumnMayChangeIt` and `keepsMeaningOfViewOfEarlierReleaseOnceItsInputsAreRecorded`; `CatalogUpgradeTest.recordsInputColumnsOfViewsWithoutRestartingTheirReaders`. `CatalogStorageTest.cannotDistinguishEarlierViewFromOneCreatedAfterAddedColumn` asserts the remainder.
