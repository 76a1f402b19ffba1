Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestTheProbeSparesAReplyThatIsArriving$'

# The probe killed a WebSocket whose reply was arriving

**How it showed.** Logs that took 9 s on a slow link were read over HTTP, and never over a WebSocket.

**Cause.** The probe waited behind the reply on the same connection, timed out after 4 s, and had the connection dropped.

**Fix.** A probe that times out is repeated if 64 KiB or more arrived from the node meanwhile. New heads alone are far less, so a
node that only announces blocks is still found silent.

**Test.** A reply of 9 s, at a tenth of the original size and speed so that decoding it does not matter. Without the fix all three
attempts over a WebSocket failed.

**Cost.** None.

**Tried against it.** A frozen node is still given up after one probe (`TestARequestEndsWhenItsNodeIsFoundSilent`).
A second reading ran the test and read the probe. A node that only streams bytes is never found silent, but its requests still time
out and bench it.
