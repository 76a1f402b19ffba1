# A fourth review of the new ends

It covers `git diff 0d1f20e5..9e6259a2 -- contracts/src`: 18 files, 250 new lines. The reviewer wrote none of it, and had not read the third review.
Every changed line was read with the function around it, and each loop in assembly beside its form at 0d1f20e5.

Nothing was found that takes money or stops a lane. The three findings all concern the fee's mark.

## Findings

| Finding | Proof | State |
| --- | --- | --- |
| The mark is a counter on the ledger, so a too-deep reorg that drops an earlier repair drops its mark too. The next repair gives the same mark, and an owner's own transfer that was sent under the dropped one can pay again. It takes two such reorgs, the second reaching back over the first's repair | A Foundry test: snapshot, repair, mark, send with 1 wei, go back, repair, mark, and send the same call again. Both sends succeed | [Fixed](bugs/fee-mark-1.md) |
| `depositOnward` gives back what is overpaid, and names no repair. So a call that overpays outlasts a mark, although `IOutbox.markFees` says that none does. No fee could stop a parcel that a reorg has put back from being forwarded anew | A Foundry test: the same call with 1 gwei succeeds before and after a mark | Now in the manuals |
| The carrier refused a fee at its limit once that had a mark, and the default limit is the highest fee that `trestle init plan` writes | A Go test | [Fixed](bugs/carrier-2.md) |

## What was checked

| Place | Question | Answer |
| --- | --- | --- |
| `PackedBurns.debits` | Is every signed field at its offset, and is anything left from the order before? | The recipient's unaligned store also clears 12 bytes of the amount, which is stored next. All else is a whole word, or the same four bytes each time |
| | Can a row lie outside the table, or an empty table be read? | The mask keeps all 24 bits. An empty table's last row lies before its first, so any order reverts |
| | Can the struct be elsewhere than 0x80? | The call then reverts, in every test |
| | Can a failed `ecrecover` reuse the last signer? | The debit is multiplied by whether 32 bytes came back |
| `TokenLoops.mint` | Does a run cross a skipped payment, or shift a refusal's bit? | A run ends at the lowest bit that is left, and bits count from the first payment of all |
| `TokenLoops.redeem` | Can the shift carry `hasHeld` or `isRefused` into the window, or the window into them? | It shifts only upward, and is cut to 96 bits |
| | Is a number 0, 64 or 65 ahead, or 63 or 64 behind, judged as before? Is a short balance, or an amount of zero, refused on both paths? | Yes. A debit that fails the fast test for its balance fails `useBehind` for the same |
| `BackedToken.redeemMany` | Is the word before the answer free, and is every word of the answer written? | Yes, and the supply falls before the `return` |
| `Spooling._gather` | Can a `usedBefore` turn the limit's test, so that a burn is taken and not queued? | Only above 40 bits, and both mints return 40. At the end of the range it reads a word too many, and uses nothing of it |
| `HotLoops.nextSuspect` | Can a dead end be missed, or bytes beyond the end be taken for one? | The six offsets are 0, 25 and so on to 125. A hit beyond the end is not below the length, and the caller stops |
| `Mints._settle` | Is memory used after its release, or assumed to be zero? | Only a mask leaves. The chunks are older, and each buffer and struct sets what it reads |
| `Mints._sort` | Can the bytes of a lot's hash be taken for a deadline? | For a void entry only, which is masked out. The chunk's bit for fast deposits is set by every span that is not void |
| `Delivery._chargeSpan` | Does the usual kind skip a check that it needs? | Only `ONWARD_BURN` and `FAST_DEPOSIT` are ever asked of `kinds`, and the usual kinds have plain headers |
| `Core`, `Settings` | Does the slot hold its six fields? Can a fee spill into the next lane's? | They add up to 32 bytes, and `_setTerms` refuses 57 bits. A move from an end with such a fee reverts until that is lowered |
| | Does a successor read the mark of an older end? | Those of 530cbd75 and 47ddc915 have `feeFor`, in whole gwei |
| `Fills.firstFilled` | Can a stranger make clients refuse a deposit? | Only by filling its lot, which pays every recipient that is not refused |

The suites `TokenLoops`, `HotLoops`, `BurnOrders` and `Replays` also passed with a new fuzz seed, 0x5eed5, and 2,000 runs where a test sets no number of its own.
Gas was not measured, and the compiled bytecode was not read.
