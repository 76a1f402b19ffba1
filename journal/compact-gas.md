# The gas of compact batches and deliveries

**Problem.** Five times peak needs each transfer to cost a third to a sixth of what it did. Prototypes had shown the formats. They had no escrow, no permanent inbox, no way to find a reference's payment and
no check of dead ends at the Minter, so the real contracts began over three of the limits.

The figures are whole transactions, from `FOUNDRY_PROFILE=next scripts/forge test --match-path '*Gas*' -vv`. That method gives version 1's sponsored burn as 101,812 gas, as go-ethereum's receipt does.

| Step, each on top of the last one kept | Deposit, of 500 | Plain deposit | Mint, of 1,950 | Release, of 18,000 | Signed burn, of 300 | Kept |
| --- | --: | --: | --: | --: | --: | --- |
| limit | 1,100 | 66,816 | 8,500 | 520 | 17,000 | |
| as first written | 1,125 | 68,560 | 8,620 | 488 | 16,444 | |
| 200 optimizer runs, in place of 20 | 1,116 | 67,700 | 8,540 | 481 | 16,326 | yes |
| 1,000 runs | 1,122 | 68,106 | 8,760 | 477 | 16,197 | no, and 1,900 bytes larger |
| the first filter of dead ends inlined at the Minter, one list of bytes in `Queued`, and the tally copied to memory | 1,118 | 67,818 | 8,481 | 481 | 16,335 | all but the copy |
| the reference logged only where there is one, and the loop's two branches merged | 1,121 | 66,248 | | | 16,329 | the first |
| the best of 28 forms of the loop, and one copy of the payments less | 1,091 | 66,263 | 8,481 | 481 | 16,276 | yes |

**The loop's form matters more than its instructions.** The same work took from 176 to 217 gas an entry, by the order of the operands of one `or` and by whether the rare branch used the loop's variables or
read them again. Each of my own guesses was slower than the first form, so I compiled 28 in a small harness. The one kept takes 182. The best needs its amounts shifted, and was left for when 6 gas matter.
A new compiler can undo this, and the test would show it.

**Copying the tally to memory** was meant to save three warm reads. It cost 630 gas more, and hid the 512 that the shorter log had saved, until a count by opcode showed both.

**Dead ends** have no bound, since each move adds two. One filter of 256 bits would send seven recipients in 256 to storage, at 57 gas a deposit. A second filter, asked only after the first, leaves one in 1,300.

**A refused row** first made the Vault walk every entry in Solidity. A review showed that one burn of a dollar to a blocked address then took a release from 481 gas to 836. A third loop in assembly makes it 567.

**The table of recipients** is logged once, under its hash. In each chunk's log it would cost 13 gas an entry for 20 partners, but 9% of a delivery to individuals.

With Circle's token as the dollar, a deposit costs 1,115 and a release 483. As the token on Brindle, it makes a mint cost 18,245 to an existing holder and 35,557 to a new one.
