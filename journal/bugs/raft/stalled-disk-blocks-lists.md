# A stalled disk blocked a tenant's lists

A model testing the core stopped one controller's `fsync` calls. Two audit lists there waited for the store without a timeout, and held both of the tenant's list slots.

The read now ends after 3 s, and the other controllers answer. Until that read returns, later ones fail at once, so they do not accumulate.
The test is `TestReadsFailWhileASyncHangs`. An export says that it may be incomplete while a disk is that slow.
