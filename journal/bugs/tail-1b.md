Status: open
Test: go test -C lab ./sim -count 1 -run '^TestABacklogFillsHalfOfAVerySmallBlock$'

# A block of under 6,900,000 gas stays two thirds empty while releases wait

**Found by** a second reading of [tail-1](tail-1.md), whose entry had called this a limit. It has been shown only in the simulation.

**How it shows.** With blocks of 6,000,000, the fullest of three used 1,874,902 gas, and 1,636 releases to individuals still waited.

**Cause.** Such a block takes one batch, which asks for far more gas than it uses.

**Left to try.** Smaller batches behind the first. By arithmetic they would spend most of the rest on proof of 256 entries, but no attempt has been made. A smaller checkpoint size helps.
