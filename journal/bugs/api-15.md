Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestAnEndIsAnnouncedWhenTheTagMovesOnAnIdleChain$'

# Under a finality tag, `final` waited for the next block

**How it showed.** The manual admitted it. On a chain that makes no empty blocks, that could be for ever.

**Cause.** The stream looked for final blocks once for each block.

**Fix.** At the tip, it looks again whenever the tag has moved.

**Test.** It fails without that.

**Cost.** None.

**Tried against it.** A second reading read the fix and ran its test, and tried nothing else.
