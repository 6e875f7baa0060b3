# Two lost masters of five could not be replaced

**Found by** an independent model tester of the operator's procedures.

It has the same cause as [admin-11](admin-11-replacement-with-old-disk.md), whose file has the fix and the test.
