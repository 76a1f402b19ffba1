Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^TestAnOldTransferUnderATagHasABoundedCostOverHTTP$'

# A provider's quota could keep a command from ever linking the tag

**How it showed.** It was noted by reading in [rpc-35](rpc-35.md). The chain lacks EIP-2935, and its tag is 300 blocks back. A proxy allows 200 requests, and then refuses all for 14 s.
A status failed with a 429 after 11 s. The headers that it had read end with the process, so by reading every further command stops at the same place.

**Cause.** A request waits for a rate limit only while others are answered, which suits a limit on each second and not one on each minute.
Once it did wait, a second cause showed: the node had dropped the state of the view's block meanwhile.

**Fix.** For 90 s after a view has made progress in a link of over 30 headers, a request to that node waits out a rate limit. If a lookup of the client fails after such a link, it takes a new view, up to four times,
and reads only the headers that are new.

**Test.** That case over HTTP, with and without the old state. Both failed without the fix, and the second with only its first half.

**Cost.** Such a command takes as long as the quota needs, or until its `--timeout`. If the quota is gone for good, it fails after 90 s and not 6 s. Services make no such link through a view.

**Tried against it.** By reading, a quota that is lower than the chain's rate of blocks, or that is renewed less often than every 90 s, still gives no answer. Requests for the head do not wait.
`trestle audit` and the admin's plans wait for the quota too, but take no new view if the state is gone by then. The last was then shown and fixed ([rpc-48](rpc-48.md)). The others were not run.

**Since then** the Go client has lost its proofs against load balancers, and counts a URL that mixes nodes as one faulty node ([why](../status-without-an-index.md#answering-at-once)). The test named above now holds the outcome.
