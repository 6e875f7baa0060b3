# Text readers dropped an unnamed column and misread encodings

**Found by** an independent model tester of file formats.

**Symptom.** An inferred CSV table omitted pandas' index. UTF-8 with a byte order mark was garbled under `windows-1252`, a `.gzip` file was
counted as text, and indented JSON that starts with `{ "id"` was refused.

**Cause.** Empty names were taken for padding, and only the usual suffixes and first lines were known.

**Fix.** An unnamed field with a value in the first 32 records is a column such as `_c0`, and a later value in an omitted one fails a query
of all columns. The byte order mark overrides `encoding`. Long suffixes are known, and gzip data under another name is refused. A first line
that is continued starts a JSON document.

**Test.** `TextVariantsTest.keepsValuesOfUnnamedInferredColumn`, `prefersByteOrderMarkToDeclaredEncoding`, `neverReadsGzipDataAsText` and
`readsIndentedObjectsWithMemberOnFirstLine`.
