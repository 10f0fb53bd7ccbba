# A killed agent's connections stayed in memory after its disk was erased

**Found** by a model reviewing the code. An agent keeps its connections in a file in `/dev/shm`, to which its data directory links. If it was killed and the
directory erased, nothing named that file, and each such start added one until the next reboot.

**Fix.** The file's name starts with a hash of the link's path. An agent that creates one removes the others of that name, unless a running agent has locked
them: two containers can share `/dev/shm` and the path.

**Test.** `TestStartWithErasedDiskRemovesOnlyUnusedMemoryFiles`.

**Cost.** None. Files of earlier releases have no hash, and stay.
