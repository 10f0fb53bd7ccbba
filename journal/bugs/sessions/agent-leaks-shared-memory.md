# A killed agent's connections stayed in memory after its disk was erased

**Found** by a model reviewing the code. An agent keeps its connections in a file in `/dev/shm`, to which its data directory links. If it was killed and the
directory erased, nothing named that file, and each such start added one until the next reboot.

**Fix.** The file's name starts with a hash of the host's identity and the link's path. An agent that creates one removes the others of that name, unless a
running agent has locked them.

The first fix hashed only the path. A model testing it ran two agents in containers with equal paths: one deleted the connections of the other while that was
killed.

**Test.** `TestStartWithErasedDiskRemovesOnlyUnusedMemoryFiles`.

**Cost.** None. A file of an earlier release or of an earlier enrollment stays until the next reboot.
