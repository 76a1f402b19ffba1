Status: withdrawn
Test: go test ./internal/services/api -count 1 -run '^Test(AHaltAndACutAreReportedByTheSameTwoFacts)$'

# A halt during which the signers restarted was never `stalled`

**How it showed.** In a further reading of [api-27](api-27.md). A final transfer had waited over 70 s for a halted ledger, and the health was `degraded`, which pages nobody.

**Cause.** A signer that starts beside a stale node processes no block, so its feed's height is 0. It could not bear out that the ledger had no further block.

**Fix.** The feed also has `head`, the newest block that the signer's node has given it, however old. The API takes the higher of the two. That also covers a signer whose
height is held back, because its destination has stalled or it cannot read its tag's block.

**Test.** The signer's page after a start beside one halted ledger, or two, and the health that follows from such pages. Both failed without the fix.

**Cost.** The feed has a new field. Readers that do not know it ignore it.

**Tried against it.** By reading, a signer gives no head while it is halted, or if it has never read its destination. That counts as a signer that lags. What is left is [api-38](api-38.md).
A second reading, by reading only: `head` is unverified, as `height` is, and reaches a denial only as the block that a quorum is at. So one or two signers that lie can neither raise that above every honest signer's, nor lower it below.

**Since then.** A replica no longer claims to tell a halt from a cut. [api-38](api-38.md) has the proof.
