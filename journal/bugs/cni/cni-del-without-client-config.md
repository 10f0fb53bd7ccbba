# CNI DEL kept the interface without a client configuration

**Found by** a model testing the clients. With `cni.yaml` missing, DEL failed and `eth0` remained.

**Cause.** The file was loaded before any command ran.

**Fix.** DEL deletes its interface before it reports that error.

**Test.** `TestDeletionWithoutAClientConfigurationDeletesTheInterface`.

**Cost.** None.
