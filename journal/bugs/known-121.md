Status: open
Test: go test ./internal/engine/sending -run TestAnInstantPaymentPaysNoOtherBridgesContractOfAshgrove

# An instant payment can go to another bridge's address on Ashgrove

**Found by** the review of 0.4.0, in what [user-1](user-1.md) and [pay-13](pay-13.md) left, and reproduced by the test. Nobody can spend what that address gets on Brindle. The network's own contracts are refused.
The review also names the helpers that an earlier release's move left unrecorded, and burns to the new Vault after a move is reversed. Those were not reproduced.

**No fix has been built.** An instant payment asks only Brindle, so that it goes on while Ashgrove is down. Asking Ashgrove within the plan would let a slow Ashgrove delay every instant payment, as in [two-routes-2b](two-routes-2b.md).
The question belongs before the plan, beside screening.
