Status: open
Test: go test -C lab ./sim -count 1 -run '^TestAStrangerCannotUseTheRuleForPartsToSlowTheMinter$'

# A stranger can use the Minter's rule for parts to hold it below peak

**How it shows.** At a base fee of 56 gwei, a rival that wins every block with parts of 149 entries makes mints wait 54 s. It pays about a third of an ether a block. This is possible above 51 gwei, and was not before the Minter took parts
([coordinator-11](bug-coordinator-11.md)), although above 59 gwei a default geth then sent no full checkpoint at all. And in blocks of 12,000,000 gas, which cannot hold a checkpoint, a stranger that only announces makes mints wait 61 s at half of peak.
There no full checkpoint moved before.

**Cause.** The Minter cannot tell whether a part is small because its sender's node or chain allows no more. It goes by the base fee, and so allows a rival's part in the first case, and refuses an honest one in the second.

**Why it is open.** No fix was built. Any rule that lets an honest coordinator cut a checkpoint in two lets a rival spend two blocks on it, and peak has no room for that. Without parts, a default geth stops the lane, which is worse.
The block's gas limit could excuse the second case, but not a repricing or a limit on one transaction.

**Until then.** If a checkpoint does not fit a block, have the admin lower the checkpoint size. A deposit that waits past its deadline is refunded.
