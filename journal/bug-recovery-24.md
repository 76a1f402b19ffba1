Status: open
Test: go test ./internal/repair -count 1 -run '^TestAPlanVoidsWhatAWrongRepairLeftDue$'

# A wrong repair of one end, with a blank basis, is not put right once it has been resumed

**How it showed.** A repair made by hand, with a blank basis, left a deposit due that a thief had already delivered. The admin forced a resume. The next
plan asked for the backing and left it due, so 30 was deposited and 50 minted. `resume` without `--force` refuses after such a repair.

**Cause.** Only the basis says which entries had been sent by then.

**Fix.** Only where both ends had such a call, as in the case that first showed it. An entry then counts as sent if it precedes the call on its own ledger, and is
stamped before the call on the other (`sentBefore`). With a call on one end alone, only the stamps are left. A written-off forgery and a later, equal transfer in a
backdated block then leave the same record, and matching them would void that transfer ([recovery-1](bug-recovery-1.md)). Send only the calls that
`trestle admin repair` plans.

**Test.** Its case "with a blank basis, of one end alone" is expected to fail. `TestWrongRepairsOfBothEndsWithABlankBasisChangeNoEnding` failed before the change.

**Cost.** A binary search of each lane for each such call that the audit matches.

**Tried against it.** 300 random histories with wrong calls on both ends. Going by the stamps alone, or by the source's call alone, fails
`TestARepairWithABlankBasisSwallowsNoLaterTransfer`.
A further reading found that this fix caused two bugs: [recovery-28](bug-recovery-28.md), which is fixed, and [recovery-29](bug-recovery-29.md), which is open.
