Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestAResumeThatANodeDatedInTheFutureHidesNoLaterTheft$'

# A node that misdated the Vault's pause made the Minter's resume answer later losses

**How it showed.** In a second reading of [monitor-63](monitor-63.md). The monitor's only Ashgrove node stamps the block of the Vault's pause an hour late while the Minter is resumed.
The node is replaced with an honest one, and the paused Vault loses 100,000. `incident` fired, but the Minter ran on.

**Cause.** That fix dates the resume after the pause that it names, and the date is saved. The test passes on the code before it.

**Fix.** A pause that is stamped after the node's own head dates no resume.

**Test.** It failed without the fix.

**Cost.** None known. By reading, a node that misdates its head too can still do this. The monitor believes its node.

**Tried against it.** The monitor's tests, by its author. A second reading saw the test fail without the fix, and wrote no new case.
By reading, the fix can only add pauses, and never applies to an honest node, whose head is no older than the pause.
