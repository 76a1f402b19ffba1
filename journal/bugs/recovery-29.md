Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^TestTwoRepairsWithABlankBasisSwallowNoBackdatedTransfer$'

# After calls with a blank basis on both ends, a plan could void a backdated transfer

**How it showed.** A call made by hand, with a blank basis, wrote off a forged payout. An equal burn followed, in a block that was stamped before that
call. The Minter then had a call with a blank basis too, and the next plan voided the burn.

**Cause.** The first fix of [recovery-24](recovery-24.md) guessed a blank basis from the stamps and the order of blocks. A burn that a thief delivered
before two wrong calls left the same record, so no guess was right for both.

**Fix.** The contracts refuse a blank basis, and the guess is gone.

**Test.** Both cases now require the refusal, and then play on with the basis stated. On the old contracts they paid 10 of 20.

**Cost.** That of recovery-24.

**Tried against it.** The five other cases of `TestARepairWithABlankBasisSwallowsNoLaterTransfer`, and the random tests of internal/tools/repair.
A second reading ran them again, and checked that both cases keep their assertion.
