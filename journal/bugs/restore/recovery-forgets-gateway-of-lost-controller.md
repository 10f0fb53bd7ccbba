# A recovery forgot a gateway that only a named directory knew

**Found by** a model reviewing the code, which suspected that only the prepared survivor's [known servers](restore-forgets-stopped-gateway.md) were kept. That was wrong: each survivor adds its own.
But those of `--revocations-from` were dropped, also by a restore, so a key rotation or a replacement of the CA did not wait for such a gateway while it was down.

**Cause.** Only the logs of those directories were read.

**Fix.** The epoch starts with the servers in their manifests too.

**Test.** `TestServersOfOtherSurvivorsAndOfNamedDirectoriesStayKnown`.

**Cost.** None.
