# Monitored directories: identifying files by their text

## Problem

Positions were keyed by name, so renaming, moving or compressing a file counted its rows twice.

## Options

The options were compared by their failure cases; only the last was built.

| Identity | Failure |
|---|---|
| Inode | S3 has none, `gzip` and `cp` change it, and file systems reuse it |
| The first 1 KiB | A corrected export that differs only in the middle is silently skipped |
| The first 1 KiB, confirmed by a checksum of all text read | A moved file is read once more to verify it |

Readers used to divide the files by the hash of the name. They now use the checksum of the first line, which no rename changes.
The cost is that every reader reads the first 1 KiB of every new file, and of the other readers' files after a restore.

`CRC32C` cannot be restored from a value. Four computed input bytes bring a new instance to any state, which avoids reading
a growing file again after each restore.

## Cases that cannot be decided

A copy whose original is about to be deleted looks like a new file with equal text. Skipping it could lose rows, and a batch
query would count both. The copy therefore waits, and is new input if the original outlasts the wait.

The first version made every equal file under 1 KiB wait for 10 s. That was wrong: a producer that wrote `{"id": 1}` to a new
file twice a second saw its count stall for 11 s and then lag by 10 s, and deleting its old files would have made new ones look
moved. A short file now needs more evidence: the same modification time, a related name, or a text that has never repeated.
