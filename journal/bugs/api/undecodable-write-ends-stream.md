# One undecodable write ended its stream

**Found by** a model reviewing the code. A misspelled field in one JSON write ended `StreamWrites`. The other writes of its message, and all later messages, got no result.

**Cause.** The message was decoded as a whole.

**Fix.** If that fails, each write is decoded by itself, and one whose request is invalid is refused like a unary call. A message that is not JSON, is too large, is malformed protobuf or
has an invalid sequence still ends the stream: no result can name it, and skipping it would leave its client waiting.

**Test.** `TestAPI/UndecodableStreamedWrite`.

**Cost.** Such a message is decoded twice.
