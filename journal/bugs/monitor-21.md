Status: fixed
Test: go test ./internal/services/monitor ./internal/services/signer -count 1 -run '^(TestEarlyMintsInTheMonitorsAbsenceArePaused(WithOneConfirmation|UnderAshgrovesTag)|TestWithOneConfirmationSignersWaitForADestinationThatMakesEmptyBlocks|TestUnderTheSourcesTagSignersWaitForTheDestinationAndStillAgree)$'

# An early mint in the monitor's absence only alerted under Ashgrove's tag, or with one confirmation on a Brindle that makes empty blocks

**How it showed.** These are two cases of [monitor-15](monitor-15.md), whose others stay open. 7c56a28 paused for the second.

**Cause.** Signers did not wait for Brindle there, so the review could not use the rule of [monitor-5](monitor-5.md). One confirmation was taken to mean a ledger that idles.

**Fix.** `deploy` writes `makes_empty_blocks` into the deployment file if it has seen Brindle make empty blocks steadily. With it, signers wait whatever the confirmations are. Under Ashgrove's
tag they wait until Brindle has reached the time of the head at which they saw the tag move. They sign the shared blocks of what is allowed, so they still agree while Brindle is behind.
The review then convicts a mint that lacked the last lane's confirmations. It cannot know when the tag came.

**Test.** One of the monitor and one of the signer for each case. Each failed with its part of the fix undone.

**Cost.** In these cases too, no deposit is signed while Brindle is stalled. The deployment file has a new key, which must be the same for signers and monitors.

**Tried against it.** Honest mints in backdated blocks with one confirmation, and one under the tag with a shorter branch of Ashgrove, paused nothing.
The simulation passed 3,000 seeds, and 1,000 with tags.
A further reading found that `deploy` was too easily convinced ([monitor-22](monitor-22.md)). In twelve random runs, with tags that differed and jumped, restarts and a stalling Brindle,
no signer signed ahead, and all three ended on the last deposit.
