Status: fixed
Test: go test ./internal/services/coordinator/onward -run TestAKeyWithoutCoinDoesNotBlameTheToken

# With its onward key out of coin, a coordinator blamed the token

**Found by** the review of 0.4.0.

**How it showed.** A transfer was 15 minutes past its hour. The metrics called it refused by the token, and left it out of the age, so `OnwardNotReturned` could not fire.

**Cause.** Each refusal for want of coin lowered the sender's limit on gas. A return that did not fit that limit was marked as refused.

**Fix.** Only a revert marks a transfer as refused. The carrier compares a call's cost with the key's balance before it sends, and reports that cause at every step.
The transfer goes back in the block after the key is funded.
