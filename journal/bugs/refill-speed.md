Status: fixed
Test: go test ./internal/engine/sending -run TestADroppedDepositThatWasFilled

# A filled deposit that a reorg dropped paid its recipient again at another speed

**Found by** [trying the routes](../trying-routes-first.md), which took it that no client could prevent this. The reorg frees the reference, and the retry is another lot or none, so its mint goes to the recipient and the filler is never repaid.

**Fix.** The home ledger has lost the deposit, but the destination still has the fill. Its lot's ID depends on the order and on the fee, and clients offer only 100 fees. Before they send or sign a deposit, the Go client and the SDK ask `Fills.firstFilled` about all 100.
They refuse any fee but the one that was filled, and name it. In Go the question rides in a request that was made anyway. It takes the node about 230,000 gas for each lot.

| Also considered | Why not |
| --- | --- |
| Every mint looks for a fill | 2,100 gas for each, where fills may add 20, and a plain entry has no reference |
| A second record of each fill, by sender and reference | 22,100 gas for each lot, which is over half of a wallet's fill |
| Search the `Filled` logs | How far back is a guess |
| Change the order to the fee that was filled | Anyone can fill any lot, so a stranger would choose the sender's fee |

**What no client can do.** The Vault cannot see the destination, and a reorg leaves it in a state in which the deposit was never made. So it must take the same deposit at any speed, and a sender who calls it directly can always make a filler lose.
A client also cannot see a fill that is in no block yet, one of a batch with other orders, or one on another route. The sender pays once in each case, and the filler's limit bounds its loss. That is [open](refill-speed-3.md).

**Cost.** A stranger who knows a deposit's reference can have it refused, by first paying its recipient 99% of it. The sender then uses that fee or another reference.

A second reading agrees. After the reorg the Vault's state is one in which the deposit never happened, so no rule of the Vault's can tell a retry from a first try.
