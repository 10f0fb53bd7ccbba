# `apply` ignored an edit after a step of the CA's replacement

**Found by** a model testing the operator's tools. An `apply` added a tag, `certificate ca add` ran, and the tag was removed from the file. The next `apply` exited with 0, blamed another writer, and kept the tag.

**Cause.** The name of the record of a file's last apply depended on the text of `ca_certificate`, which that step changes.

**Fix.** The name depends on the cluster's ID. The record is also written under its former name, and the newer file is read, so that an earlier release can share the cache.

**Test.** `TestApplyRecordSurvivesANewCA`.

**Cost.** A second file for each applied export.
