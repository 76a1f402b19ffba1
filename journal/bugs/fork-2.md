Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestTwicePeakIsMintedWithoutABacklogThroughAmsterdam$'

# Mints fall behind for a minute when Amsterdam begins on the destination

**How it shows.** `lab/scenarios/fork-day.toml`, on the light network with 200,000 users. From Brindle's fork, the coordinator minted 447 a block for 60 s while 600 a second became final.
The backlog reached 23,400. No money was wrong.

**Cause.** Deposits are priced while they wait for finality, so about 90 s of them had Osaka's prices. The first batch after the fork ran out of gas. The coordinator takes that as a sign that recipients
are gaming its prices, and for a minute counts every mint at `gas_per_entry`, the price of a new holder. 16,777,216 gas then holds 447.

**Fix.** At the first header with Amsterdam's fields, the coordinator forgets its prices and asks for new ones. A batch that was planned before that header and runs out of gas causes no distrust.

**Test.** Without the fix, 9 batches revert and the p99 is 10 s. With it none does, and the p99 is 8 s. The simulation's deposits wait for only three blocks, so its backlog is smaller than the scenario's.

**Cost.** The waiting deposits are priced once more.
