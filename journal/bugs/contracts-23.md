Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestPeakIsMintedWhileTheBaseFeeSwings$'

# Mints fell behind peak while the base fee swung around 46 gwei

**How it showed.** With no attacker, and a base fee that alternated between 46 and 51 gwei, the backlog grew at peak, and after seven minutes the p99 was over 30 s. It grew with 43 and 48 gwei too.

**Cause.** Under geth's fee cap a coordinator cut a checkpoint at the higher fee. At the lower one a whole checkpoint fitted, so it did not cut, and could send only the rest of the first.
Each checkpoint took two blocks, which is 245 mints a second.

**Fix.** Once it has had to cut, a coordinator may cut for three more blocks, if the Minter would take the part. So it fills each transaction across checkpoints.

**Test.** That case, which fails without the fix. The p99 is now 8 s.

**Cost.** None was measured but that of [contracts-24](contracts-24.md), with which it was tested.

**Tried against it.** See contracts-24. It slowed distant coordinators ([coordinator-86](coordinator-86.md)).

**Since.** [The Slot](../rationed-slot.md) replaced announcements and the rule for parts. The test above now guards the same outcome.
