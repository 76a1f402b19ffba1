Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestAnHonestBridgeIsNotReportedAsRobbed$'

# An honest bridge's reserves were reported as robbed

**How it showed.** With Brindle's node 4 s late, `unmatched` was 900 and the backing was below the supply, with `behind: false`.

**Cause.** The two tips were of different ages.

**Fix.** While an excess can be explained by the source's block being the earlier, allowing 90 s for the clocks, the answer is
`behind`. The history leaves such points out.

**Test.** It fails without that. It also checks that a theft is still shown.

**Cost.** The status page says "not known" for the first 90 s of a theft, unless the monitor has paused the bridge.

**Tried against it.** A second reading went through `mayBeLag` for a new index, a gap in the history and a shorter branch, by
reading only, and found nothing.
