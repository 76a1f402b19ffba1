Status: fixed
Test: go test ./internal/services/coordinator ./internal/chain/txmgr -count 1 -run 'Throttle|TestAFeeRisesOnlyWhileThatMayHelp|TestAPremiumEndsSoonAfterItsCause' && npx tsx --test sdk/test/fees.test.ts

# A bid climbed to 354 gwei in nearly empty blocks, and stayed there

**Found by** an independent test, with a proxy that leaves out transactions of over 5,000 compressed bytes for 100 s, as an OP Stack sequencer does while its batcher is behind.

**How it showed.** The coordinator's tip went from 0.001 to 354 gwei, and 301 mints cost 2.7 coin. The next 600, after the throttle, cost 4.5 coin. `Ensure` and the SDK raised their fees in the same way.

**Cause.** Every block that left a transaction out was taken for a sign of too low a price. The premium then fell by only a sixteenth for each success.

**Fix.** In blocks with room, no sender raises a fee that is already 16 times the going tip plus the base fee. The coordinator then drops its premium, halves the batch while it can, and leaves the smallest to wait.
Any other premium halves from the ninth success in a row. A pause still rises without that bound. [The decision](../bids-in-blocks-with-room.md) has the options.

**Test.** The coordinator's, that of `Ensure` and the SDK's each fail without the bound, and the premium's without the faster fall. One more shows that batches still shrink until they pass a throttle.

**Cost.** A producer that silently asks over 16 times what the nodes suggest, in blocks that show no such tip, now keeps a transaction waiting. The sender says so, and docs/limits.md has it.
