Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestADistantTagCostsTheAuditNoRequestForEachBlock$'

# An audit failed if the node dropped its block's state during a long link

**How it showed.** It was noted by reading in [rpc-38](rpc-38.md). The chain lacks EIP-2935, and its tag is 300 blocks back. While those headers are read, the node moves on and drops the state of the view's block.
The audit failed with "missing trie node". The headers end with the process, so by reading every further audit through as slow a provider fails too.

**Cause.** Only the client took a new view after a long link.

**Fix.** The audit does so too, within its five attempts. The admin's plans for a recovery read through it.

**Test.** That case over HTTP. It failed without the fix.

**Cost.** An audit that fails for another reason after such a link is tried once more.

**Tried against it.** The audit's and the admin's tests. By reading, the admin's other commands still take no new view, and fail with the node's error.
A second reading saw the test fail without the fix, and ran no new case.

**Since then.** No reader links a tag to its head block by block, so there is no long walk to outlast.
