Status: fixed
Test: go test ./internal/chain/ethrpc ./internal/services/signer -count 1 -run '^Test(ARequestEndsWhenItsNodeIsFoundSilent|AHaltNamesTheBlockThatWasSigned)$'

# A frozen node held a request, and so a pause, for 15 s

**How it showed.** A request to a frozen HTTP node ran its full 15 s, although the probe had found the node silent after 4. The
runbook for `SignerHalted` also asked for a block hash that the log did not have.

**Cause.** Dropping the client ends no HTTP request, and nothing ends the handshake of a WebSocket.

**Fix.** When a probe times out, every request to that node is ended, including one that is still connecting. A halt's reason
names the signed block and its hash. SECURITY.md now says that reorgs to shorter branches add up, which is a correction and not a
fix.

**Test.** Without the fix the request took 15 s, against a limit of 8.

**Cost.** A node that takes over 4 s for a probe, and sends nothing else meanwhile, now fails its HTTP requests as it did those on
a WebSocket.

**Tried against it.** A second request, which has to connect, over both HTTP and a WebSocket.
A second reading ran the tests and read how requests are ended, and found nothing.
