Status: open
Test: go test ./internal/repair -count 1 -run '^TestTwoRepairsWithABlankBasisSwallowNoBackdatedTransfer$'

# After calls with a blank basis on both ends, a plan can void a backdated transfer

**How it showed.** A call made by hand, with a blank basis, wrote off a forged payout. An equal burn followed, in a block that was stamped before that
call. The Minter then had a call with a blank basis too, and the next plan voided the burn. The fix of [recovery-24](bug-recovery-24.md) brought this in.

**Cause.** By the stamps and the order of blocks, the burn was sent before both calls, so the forged payout counts as its delivery. By reading, a call
that is itself stamped before a transfer which it followed has the opposite effect, and that transfer can be paid twice.

**Why it is open.** A burn that a thief delivered before two wrong calls leaves the same record, so no rule is right for both. The fix of recovery-24
stays, because that bug was worse: it needed no false stamp, and paid more than had been sent. Here the recipient has had the sum once, by the forgery.
Send only the calls that `trestle admin repair` plans, which state their basis.

**Test.** It is expected to fail. Before `sentBefore` the burn was paid, and the audit then wrongly said UNSOUND.

**Tried against it.** Nothing more.
