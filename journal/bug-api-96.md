Status: open
Test: go test ./internal/api -count 1 -run '^TestAMintedDepositIsNotShownWaitingAfterADeepReorg$'

# A replica that missed a deep reorg calls a deposit signing, as of a block that has minted it

**How it shows.** In a second reading of [outside-21](bug-outside-21.md), whose fix did not cause it. It breaks Q1 and Q16. A reorg that is deeper than the lane's confirmations renumbers a deposit before any
delivery, and it is minted. A replica that follows Brindle, but has only the lost branch of Ashgrove, calls it `signing`. That is not final, and lasts until the replica has the new branch.

**Cause.** Only unconfirmed and reorged transfers are doubted when an inbox has taken what the indexed outbox does not have.

**Fix.** Doubting every transfer that was not delivered under its own number was tried. This case passed, but a forgery looks the same, so the answers that should show its reason `repair` become 503s for
90 s. `TestFinalIsNeverUndone` failed on such a 503, and the change was not kept. Doubting them only while the source is `behind` was not tried.

**Test.** That case, as an expected failure.
