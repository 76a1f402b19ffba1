Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestTheHookIsToldThatAnInstantPaymentIsADeposit

# The screening hook was told that an instant payment is a payout

**Found by** reading. The hook got the direction of the ledger on which the batch runs, which for an instant payment is Brindle. The API showed the same payment as a deposit, so a hook with rules by direction applied the wrong ones.

**Fix.** The hook and the API take the direction from one function.
