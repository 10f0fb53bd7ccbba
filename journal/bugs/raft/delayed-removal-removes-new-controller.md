# A delayed removal removed the controller's successor

**Found by** a model testing the core. An attempt of `RemoveController` arrived after its retry had succeeded and the name had been added again.

**Cause.** The request has only a name. A delayed `AddController` could likewise undo a removal.

**Fix.** A request is not older than its connection. If that precedes the name's last addition or removal, the attempt is not saved and the connection is closed.
A client that still waits retries. A member ID in the request would have protected only clients that set it.

**Test.** `TestRemovalFromBeforeAnAdditionIsNotSaved`.

**Cost.** One retry when a client adds and removes a name on one connection.
