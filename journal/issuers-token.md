# An issuer's token

**The problem.** `FiatMint` had Solidity tests, but no plan could name a FiatToken, and no service had been run against one. The aim was to make every program true of it
without changing a contract. [The manual](../docs/issuer-token.md) has the result and the figures.

## What the programs lacked

We expected the coordinator to need most of the work, since a mint costs 18,304 or 35,405 gas where the bridge's own token takes 8,828 or 25,928. It needed none. It already
simulates the mint's calls, and filled a transaction with 815 holders, 435 new holders or 703 blacklisted recipients without a revert. Our guesses had been 850, 440 and 400.
At the flat `gas_per_entry` of 36,000, all three would be about 440.
The token forgets a holder who cashes out, so a price can go stale. A batch of 800 holders survived 120 of them cashing out after its pricing, and reverted at 160. A full batch has less to spare.

The faults were in the senders, which knew only about the allowance:

- A burn that the token would refuse was found out only by its trial run, which comes after the approval.
- A sponsor makes no trial run of a compact order when it judges it, because it makes "all of the contract's checks" itself. Those lacked the blacklist and the pause.
- A deposit was quoted as fitting while nothing could be minted, so it would lock money for an hour and come back.
- The client blamed the token for an expired deposit, which needs nothing of it. The API's index had that right.
- One fault had nothing to do with Circle. After a takeover of version 1, the mint burns without an allowance but needs one to transfer. The client had one rule for both, so the gateway's
  first instant batch reverted for ever, ahead of all its later batches on Brindle.

## Naming the cause

The contracts give one number, `mintRoom`, which is zero for a pause, a blacklisted mint, a removed minter and a spent allowance alike. The first three also stop burns.

| Option | Cost | Verdict |
| --- | --- | --- |
| Return the cause from the `Reader` | A change of contracts, and its reviews | No |
| Ask the token three questions at every block | One more request a block, for ever | The SDK does so for each order, beside its other reads, since it reads no books |
| Ask only when `mintRoom` is zero | No request while all is well | Chosen for Go |

A transfer keeps the one reason `token`, since its owner can do nothing different for each cause. Health, quotes, refusals and the doctor name the cause.

The clients refuse a deposit that has no room, as they do one that the caps would hold past its deadline. Sending it would be on time more often, if issuers act within the hour. But nothing
on the ledger says when an issuer will act, and a payment that waits in a gateway's queue can still be cancelled.

## A mint that a burn hides

The monitor compares the supply with the books at each head. Another minter that mints 7 to a friend and burns 7 of its own leaves both equal. The backing is whole, but a key that can mint is loose.

| Option | Verdict |
| --- | --- |
| Compare `Transfer` events from zero with the deliveries, as for the Escrow's outflows | A missing `Delivered` log would invent a mint. The state cannot confirm it, because it counts a refunded deposit like a mint and a burn |
| Watch `MinterConfigured` | Few logs, but it misses a minter from before the monitor's `lookback`, and an appointment is not a mint. `deploy` and `doctor` use it |
| Read `Mint`, whose first topic is the minter | Chosen. One log is the proof, so it works where state is pruned, and a missing log convicts nobody. A filter cannot exclude a topic, so it reads a log for each of the bridge's own mints too |

The test of a mint in the monitor's absence failed at first: a mint one minute old was not paused on both ledgers within 30 s. The size of a query doubled from that of the last one,
and each new block is a range of one. With a block a second, the search of the past never got far beyond two blocks a query. Ashgrove's 12 s blocks had hidden that.

## The takeover

The standard wants `burnLockedUSDC` on the contract that holds the dollars, and recommends adding it by an upgrade when the time comes. The Escrow cannot be upgraded. Adding the function now would put
a way to destroy all of the backing into every bridge, for a caller that Circle names only later. A successor of the Vault can already draw the dollars and burn them, which
`NativeUpgrade.t.sol` shows with Circle's code. So we left the contracts alone, and the manual says that this step needs a new contract. We do not know whether Circle would accept it.

A pause stops deliveries too, so it cannot by itself reconcile what is in flight. Removing the minter does: it stops mints and burns, while payouts and refunds go on.

## Not done

- The lab's genesis and checker know only the bridge's own token on Brindle, so the rates are counts for one delivery, and not a measured p99.
- A signed burn cannot carry a permit. That needs a change of the Minter, or a second transaction from the sponsor.
