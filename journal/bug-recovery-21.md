Status: open
Test: go test ./internal/repair -count 1 -run '^TestAVoidedRestOfADebtThatTurnsOutTrueIsRestored$'

# The voided rest of a debt cannot be restored if it turns out to be true

**How it showed.** Two parked burns of 200,000 were paid 270,000 in part. A too-deep reorg dropped both, and a repair rightly voided the other
130,000. A second too-deep reorg brought them back. The creditor stays 130,000 short. The audit says UNSOUND, and names the creditor and the sum.

**Cause.** A repair can only lower a debt, or have a whole payout delivered again. The search for whole payouts that add up to a sum is also
exhaustive only among sixteen.

**Fix.** None. Delivering a whole payout again would pay its paid part twice. A repair that could raise a debt would let the admin take
the backing by a plan alone. Pay the creditor the named sum by hand, and resume with `--force`.

**Test.** It is expected to fail.

**Tried against it.** The search of [recovery-20](bug-recovery-20.md), which mends each case in which whole payouts add up.
A further reading looked for a plan within the contracts, by reading alone, and found none: the Vault pays only whole entries and debts, and no call raises a
debt. Voiding only whole payouts would avoid the case, but would pay a thief the rest of a forged one.
