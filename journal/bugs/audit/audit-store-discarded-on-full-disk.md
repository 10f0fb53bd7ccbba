# A start on a full disk discarded the audit store

A model reviewing the code restarted three controllers on full disks, and 49 of 63 records were lost. After a failed write the file system wrapper skips all later
ones, so Pebble found its new table missing and reported corruption. A failed flush at run time could do the same.

The first failure now decides, and an error of the operating system is never corruption. The controller starts with the store closed and retries each second.
It reads the coverage through a read-only open first, which needs no space; that adds one replay of the store's write-ahead log to each start.

`TestStartOnAFullDiskKeepsTheStore` fails each write of a start in turn.
