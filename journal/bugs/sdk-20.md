Status: fixed
Test: make sdk && go test ./internal/chain/ethrpc -count 1 -run '^TestARead(ThatIsTornByMining|FromTheNextBlocksState)' && go test -C lab ./e2e -count 1 -run '^TestTheSDKRepeatsAReadThatIsTornByMining$'

# A read failed, or came from the next block, while anvil was mining

**How it showed.** Once, in `TestABridgeFromInitCarriesADollarLikeUSDT`: the SDK's call of `status()` reverted with an arithmetic underflow.

**Cause.** Anvil 1.7.1 serves a read at its newest block from the live state, and commits a new block's state before it publishes that block's
number and time ([foundry 16368](https://github.com/foundry-rs/foundry/pull/16368)). With four callers and 154 blocks, 104 of about 13,000 calls at a
block's hash saw the next block's state. 21 of those had the old block's environment, in which `block.timestamp - updatedAt` in `Caps.spent` is
negative after a delivery. The other 83 had the new one, and gave no error. All 104 were right when repeated at once.

By reading, the silent kind is the worse: a monitor that got the status from one block and the backing from the next would pause the bridge.

**Fix.** In `internal/chain/ethrpc`, which every Go program uses, and in the SDK's transport. The contracts are unchanged.

- On any chain, a read that reverts with `Panic(0x11)` is retried for up to six seconds. One that goes on reverting is still a revert.
- On chain IDs 31337 and 31338, a read at a named block is repeated until it has the same result twice in a row.

The same test had a second race. Anvil loses a gas limit that is set while it mines, as it did in 188 of 300 tries that were timed to meet a block.
The test now waits until the head has the limit.

**Test.** A node gives anvil's replies. Both Go tests and both of the SDK's scenes failed on the code before the fix.

**Cost.** A true underflow is reported three to six seconds later. The two development chains get twice the reads of state, which slows
`TestTheRelease` behind its rate-limited provider, from 175 s to 227 s. Other chains get no more requests.

**Tried against it.** On anvil, with four callers and a block every 50 ms, the Go client got the next block's state in 124 of 19,141 calls without
the repeat, and in none of 14,237 with it. The repeat is no proof: if anvil stalls in mid-block for the whole of two reads, both can come from the next
block. An anvil with another chain ID gets only the retry.
A second reading, of the code alone, found no new power in the retry: a node that sends the panic could as well hang, and a pause calls no token.
