# The rules are EVM contracts

**Problem.** Something has to enforce exactly-once and the caps even when the coordinator and some signers
are hostile. That can only be the ledgers. What should the ledgers be?

| Option | For | Against |
| --- | --- | --- |
| Toy ledgers in Go, with the rules built in | Quick to write, and fast | Nothing would carry over to a real chain. No wallet could use them. Gas, transaction size and pool limits, which shape the whole design, would be invented |
| Solidity on anvil | Real EVM | One process and no replication, so "a signer's own node lags" cannot be staged |
| **Solidity on embedded go-ethereum** | Real EVM, real wallets, a node for each operator | A node costs far more CPU and memory than the bridge itself |

We chose the third without building the others, because the first two cannot answer the question at any speed.
The services speak only standard JSON-RPC, so the stand-in ledgers can be swapped for any EVM chain.

## Shape of the code

One outbox and one inbox are shared by both ends, so a refund is no special message: it is an entry in
Brindle's outbox, like a burn. `Vault` and `Minter` add only what touches their token. There is no proxy.
Ronin's 2024 loss came from an upgrade that left the threshold at zero, and Poly's from a bridged call that
could reach the signer set. With no upgrades and no calls in entries, neither has a way in.

The timelock is a modifier keyed by the hash of the calldata, and not OpenZeppelin's `TimelockController`.
That contract exists to make arbitrary calls, and the admin needs some powers (pause, lower a cap) at once.

## Smaller decisions

- **Telling a refused recipient from a broken token.** Asking `isBlacklisted` would tie the Vault to USDC's
  interface. Catching any failure would let a paused token turn a whole batch into debts. So after a failed
  payout the Vault tries to pay itself the same amount, and parks only if that works.
- **Withholding gas.** The usual check, that more than 1/64 of the gas is left after a failed call, is
  defeated by a token behind a proxy, where each frame keeps its own 1/64. The token gets a fixed 200,000
  gas and the delivery reverts if it cannot give that. The Minter catches nothing, so it needs no such rule.
- **A lifetime, not a deadline, in a deposit order.** Signing the same order again then gives the same
  EIP-3009 nonce, and the token itself refuses the second. The price is that a reorg restamps the entry's
  deadline, so a repair cannot match entries by it.
- **`Delivered` repeats the entries**, at 416 gas each. A thief can deliver through a contract of its own,
  and standard JSON-RPC does not show the calldata of an inner call. Without the log, nobody could plan a repair.

## Prior art

CCTP verifies sorted, distinct signatures, which we copy as an idea. Wormhole, Hyperlane and CCTP keep a set
of used message IDs, which costs a fresh storage slot (22,100 gas) for each transfer; consecutive numbers need
one slot for a whole batch. Measured side by side, that and one signature check per batch are most of the
difference between our gas and Hyperlane's (`lab/gas/gas.json`).
