# Meeting the gas limits

**Problem.** `make -s gas` showed the first contracts over three of their six limits. The figures are receipt gas
under Osaka's rules, with a non-zero reference, realistic addresses, and a batch of 300 spread over all three lanes.
None of that was relaxed to pass.

Nearly all of the cost is storage, logs and calldata that the design needs. Only execution was left to trim, so each
step was read off the optimized Yul, and measured.

| Step (each on top of the last one kept) | burn | mint_new | mint_existing | Kept |
| --- | --- | --- | --- | --- |
| limit | 55,000 | 30,000 | 13,000 | |
| as first written | 56,100 | 30,668 | 13,568 | |
| the legacy compiler pipeline, for its binary-search dispatch | 56,236 | 31,016 | 13,916 | no |
| 1,000,000 optimizer runs | 55,998 | 30,545 | 13,445 | no: left the Vault 31 bytes under the size limit |
| a lane's bounds read once, void marks once a word, unchecked loop arithmetic | 56,080 | 30,179 | 13,079 | yes |
| 20,000 runs instead of 10,000, and `Burn`'s fields reordered | 55,409 | 30,058 | 12,958 | yes |
| the tally stored as one struct (with the next row's `_settle` and field order) | 55,540 | 29,918 | 12,818 | no |
| `_settle` as one if-chain, the fields reordered again, the tally added unchecked | 55,128 | 29,917 | 12,817 | yes |
| the token's `burn` renamed `redeem` | 54,952 | 29,939 | 12,839 | yes |

**The surprise was dispatch.** The IR pipeline compares selectors one by one in ascending order, at 22 gas each, and
`burn` happened to sort 41st among the Minter's functions. Reordering a struct's fields changes the selector and nothing
else. The signed EIP-712 type kept its order.

**Wrong guesses.** That the legacy pipeline would win by its dispatch: it lost more than that elsewhere. That storing
the whole tally would save a write: the struct's memory cost more.

**Not tried.** Keeping the refusal flag in the balance's slot would save a cold read (2,100 gas) on every mint, but
means reaching into OpenZeppelin's private balances in the token that holds people's money. Not reading the refusal list
while it is empty would flatter the benchmark, and stop working with the first refusal.

**What it costs us.** The margins are thin: 48 gas on `burn` and 61 on `mint_new`. A new function whose selector sorts
before `burn`'s takes 22 of them. The test in `lab/gas` will say so.
