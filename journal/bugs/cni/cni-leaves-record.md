# CNI left a port's record file

Found by a model reviewing the code. If another writer deleted a port between the read and the write of `DEL` or `GC`, its file stayed beside the agent's socket until a reboot.

**Cause.** The file was kept on `not_found`, because that answer can also mean that a later `ADD` has replaced the port.

**Fix.** It is kept only if it has a higher port ID.

**Tests.** `TestDeletion/RecordOfAnAbsentPortIsRemoved`, `TestDeletion/RecordOfTheNextPortIsKept`.

**Cost.** One read of that file.
