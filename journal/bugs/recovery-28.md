Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^TestAnOldCallWithABlankBasisHasNothingPaidTwice$'

# The fix of recovery-24 had a deposit minted twice after an older call with a blank basis

**How it showed.** The Vault had once had a call with a blank basis. Later a thief delivered a deposit, and the Minter had such a call too. The next
plan left that deposit due, even if the call had rightly voided it and nothing had been resumed. So 30 was deposited and 50 minted.

**Cause.** `sentBefore` took the Vault's old call for part of this repair, so no later deposit counted as sent.

**Fix.** For a call that does not stand, only the stamps count. One that stands also covers what the last repair of those deliveries left settled.

**Test.** Both cases failed before the change, and pass on the code from before `sentBefore`.

**Cost.** None now. The contracts have since come to refuse a blank basis, and `sentBefore` is gone ([recovery-29](recovery-29.md)).

**Tried against it.** Giving no bound to a call that does not stand fails `TestAnUnresumedRepairWithABlankBasisSwallowsNoLaterDeposit`.
Each random test of internal/tools/repair passed 300 new seeds.
A second reading found nothing. The change applies only to a blank basis, which no plan has: 300 new random histories of planned calls never reached it.
Another 180 passed in which planned repairs followed a call with a blank basis that changed nothing, on either end or both.
