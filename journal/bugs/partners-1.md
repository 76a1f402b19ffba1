Status: fixed
Test: go test ./internal/services/gateway/intake -run TestAnUnsignedCopyOfAnOrderNeitherBlocksNorFindsAnotherAccounts

# An account could block or detect another's order with a copy that nobody had signed

**Found by** sending, as a second partner, the terms of a customer's order with a made-up signature and `contract_account`. The true order then got `reference_in_use`, for good. Sent after the true one, the copy got that refusal, which told that the order existed.

**Cause.** Across accounts, an unchecked order kept out none but the same order, and sameness left out the signature. Terms can be guessed: a window's next number, an amount, and a deadline to the second.

**Fix.** Across accounts, an unchecked order is the same only if its signature is too.

**Test.** It fails without the fix.
