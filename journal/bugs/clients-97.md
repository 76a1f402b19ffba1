Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestAnEarlierCommandsTransactionDoesNotPassForThisOnes$'

# Through a node that lagged, `admin pause` said "done" and the bridge ran

**How it showed.** In a second reading of [clients-88](clients-88.md), whose fix did not cause it. The bridge was paused and resumed, and `pause --send` was run again through a node that had seen neither.
It said "done", named the first pause's block, and exited 0. It did so on geth too, behind a proxy that gave an old head. `refuse` did the same after `allow`.

**Cause.** With the same nonce, gas and fees, the command signed the very transaction that the first had sent, and then got that one's receipt.

**Fix.** A pause or a cancellation has eight random characters after its arguments, which the contracts ignore. Some other calls are known by the hash of their data, so all others get up to 4,095 more gas, by the clock's second.
The old transaction is then seen to have taken the nonce, and the call is sent with the next.

**Test.** Those two cases, which failed without the fix. On geth, the second command then paused the Vault.

**Cost.** A little gas. A command that is repeated through a node that has not seen its first run now makes its call again, as it did before whenever the fees had changed.
By reading, one that is repeated while the first still waits at the highest fee allowed now fails, where it followed that transaction. Calldata for a multisig is as it was.

**Tried against it.** The admin's tests, and the drills of a stolen admin, a rogue guardian and a move. By reading, two calls that are not urgent can still be the same if their commands' clocks give the same second, or differ by a multiple of 4,096 s.
That takes two machines whose clocks differ, or a node that lags by over an hour and passes for current.

In a second reading, each case failed with its half of the fix taken out. The same second did give a wrong answer: [clients-98](clients-98.md) and [clients-99](clients-99.md). Random bytes and a random access list have since replaced the extra gas.
The largest call of `TestALargePlanIsSplit` takes 12.65 million gas, which with the sender's margin leaves 0.96 million under a transaction's limit.
`resume` was interrupted and run again in 48 cases, with lags of 0 to 8 s and with or without a new pause. No run through a node that lagged ended the new pause. Where the first had gone through, the second could exit 1 with `BridgeNotPaused`.
By reading, no service and no check of the lab decodes an admin's transaction. The monitor's pause and the payment clients go by the ledger's state and not by a receipt, so they lack this flaw.
