Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestNoFeeIsRaisedAfterAReorgThatPausesTheToken$'

# A coordinator raised a batch's fee on a branch where the token was paused

**Found by** seed 1920021960 of the simulation, in a search of 25,000.

**How it showed.** The batch reverted with `EscrowCannotPay`, although a coordinator promises to spend nothing while the token is paused.

**Cause.** A reorg made it simulate again only if a cursor or its nonce went back. This branch had the same of both, and the token's pause.

**Fix.** At the Vault, so does every head that is on another branch, as far as its number and its parent show. A branch that is two or more blocks longer looks like missed heads, and raises no fee.

**Cost.** One estimate before the first batch after such a reorg.
