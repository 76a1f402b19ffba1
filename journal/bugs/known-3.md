Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestAFloodOfLookUpsIsAnsweredWithinTheNodeRate|TestAHashIsNotDeniedWhileTheNodesHang)$'

# The API answered 404 for a pending hash that it had not looked up

**Found by** an independent review of docs/limits.md.

**How it showed.** Of 300 look-ups of a pending hash, 299 got a 404 once `node_rate` was spent.

**Cause.** "The nodes were not asked, or did not answer" gave the same reply as "the nodes do not know it".

**Fix.** It is a 503 that names the cause. The SDK already retries that, and no longer takes such a payment for dropped.

**Test.** Both fail without the fix. They, three others and the benchmark `lookups absent` used to expect the 404.

**Cost.** Unknown hashes beyond `node_rate` get a 503, which a client may repeat on the other replica.
