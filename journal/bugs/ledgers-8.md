Status: fixed
Test: go test -C lab ./ledger -count 1 -run '^TestBatchOfMillionsOfCallsCostsANodeLittle$'

# One request took 6.8 GB from a node that was catching up

**How it showed.** 15 MB of `[{},{},…]` got a reply of 840 MB.

**Cause.** A batch was decoded whole before anything counted its calls, and a node that was catching up never counted them.

**Fix.** A batch is cut to 1,001 calls before anything decodes it, over HTTP and WebSocket and behind `/provider` too. A WebSocket
message must be one JSON value of at most 16 MiB.

**Test.** It failed with the cut taken out. The node now peaks at about 150 MiB.

**Cost.** The node no longer pings its WebSockets. TCP's keep-alive finds dead ones.

**Tried against it.** A second reading only ran the test.
A further reading sent a running node 14 other requests of 12 to 15 MB. Batches that were padded, unclosed, nested or malformed kept it under 230 MiB. One call's arguments did not: [checks-10](checks-10.md).
