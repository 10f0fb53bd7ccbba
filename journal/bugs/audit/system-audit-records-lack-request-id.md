# Audit records of tokens and enrollments had no request ID

A model reading the code noticed it. Only a host update carried its request in the log; the other system commands had just a hash of the ID.

From feature version 4 the command's header has the ID, which adds up to 131 bytes. The test is `TestSystemAuditRecordHasItsRequestID`.
