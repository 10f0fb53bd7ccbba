# The client dropped busy connections on slow links

Found by a model testing the clients. A list of 5,000 ports always failed at 2 Mbit/s.

**Cause.** The answer to an HTTP/2 ping waited behind the response, and its timeout closed the connection. Large requests had the same problem.

**Fix.** A connection fails after `failover_timeout` without a byte. Pings only make an idle controller send some. Requests use frames of 16 KiB, so that the controller acknowledges them as they arrive.

**Test.** `TestTransfersMayOutlastTheFailoverTimeout`.

**Alternatives and mistakes.** The first test passed without the fix: its slow link had no queue, so the answer overtook the data.

**Cost.** One deadline update for each socket read.
