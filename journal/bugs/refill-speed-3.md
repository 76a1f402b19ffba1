Status: open
Test: go test ./internal/engine/sending -run TestADroppedDepositThatWasFilledIsNotPaidAgainInAnotherLot

# A filled deposit that a reorg drops can pay its recipient twice, at the filler's cost

This is what [refill-speed](refill-speed.md) leaves. A filler pays a fast deposit, and a reorg drops that deposit. If its retry makes another lot, the mint goes to the recipient, and the filler is never repaid. The sender pays once.

Clients refuse the same orders at another speed or fee. They cannot find the fill if:

- the retry is in a batch with other orders, or on another route. The test does both.
- the fill is in no block yet.
- the reference is a number, and the SDK has no node of the destination ([refill-speed-2](refill-speed-2.md)).

A sender who calls the Vault directly is not asked at all.

**Why it is not fixed.** The destination records a fill under a hash of its whole lot. A second record for each reference would add over half to the gas of a wallet's fill, and would still not bind the Vault, which cannot see the destination.
The first entry has that proof, which a second reading checked.

**Until then,** send a dropped deposit again exactly as it was, which the commands and the gateway do by themselves. A filler's `max_at_risk` bounds its loss.
