Status: fixed
Test: go test ./internal/services/signer -count 1 -run '^TestADestinationThatStaysFarBehindOnlyDelaysDeposits$'

# No deposit was ever signed while Brindle's time stayed over 32 of Ashgrove's blocks behind

**How it showed.** The fix of [monitor-5](monitor-5.md) caused it. With a Brindle that kept making blocks 96 s behind a source with 1 s blocks, the signer
stopped for good. On an Ashgrove with four blocks a second, 18 s are enough. A slow clock does that, and so do a lagging node, and a Brindle with
several confirmations that makes a block only when a coordinator asks for one.

**Cause.** The signer looked for a height that it may sign among the last 32 alone.

**Fix.** It remembers each checkpoint that has to wait, with its height's timestamp, and signs it when Brindle's time allows.

**Test.** A deposit in every block, and a signer that sees every fifth head. It must have signed exactly what is allowed, no less and no more. It failed before the fix.

**Cost.** Up to 65,536 checkpoints in memory, about 9 MB. A signer that restarts meanwhile waits for the whole difference again.

**Tried against it.** The signer's tests, and the simulation's.
A further reading found nothing in the code, and ran three signers under Ashgrove's tag beside a Brindle that stayed a minute behind: they agreed, and none signed early.
