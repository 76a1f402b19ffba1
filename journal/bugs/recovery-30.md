Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestARepairIsNotPlannedOnABasisThatMayBeFalse$'

# A basis that misstated the other end's outbox had a plan repeat a transfer, or void one

**How it showed.** By reading, after the fix of [recovery-24](recovery-24.md), and then in the test. A call made by hand had its own end's half of the basis right, and
an old or invented outbox for the other end. The next plan left due a deposit that a thief had delivered. If the call had not been resumed, it voided a later, equal one.

**Cause.** An end cannot see the other's outbox. A false basis leaves the same record as a true one that a too-deep reorg has reached past, so no plan is right for both.

**Fix.** A basis is proved once both ends have executed it, since each checks its own half. Under one that is not, the history lists as a doubt each transfer whose fate
rests on it: one that equals an earlier stray delivery, if the stated outbox is not the source's, or the transfer lies beyond it and may be older than the repair. The audit
names these, and `trestle admin repair` refuses with the reason. `--force` accepts the plan's assumption, and that repair ends the doubt.

**Test.** Three false bases. With the doubts taken out, each gets a plan without a word.

**Cost.** A repair may need `--force` after a second too-deep reorg that reaches past an earlier repair, or the other end's part of it. It also does if only
one end was repaired, the resume was forced, and a transfer equal to a written-off one followed within 25 hours.

**Tried against it.** No ending of `TestAWrittenOffDeliverySwallowsNoLaterTransfer` is refused, those that repair one end and force a resume included. A second reading
showed that an old outbox went unnoticed if the repair's block was backdated (`TestAnOldOutboxIsNoticedInABackdatedRepair`). The stamps now count only if they are 25 hours
apart, which covers what Arbitrum allows. It also found [recovery-31](recovery-31.md).
A further reading asked whether those 25 hours are a new assumption. They are not: SECURITY.md has always required clocks that are roughly right, and a clock that gains a day refills
the daily cap, while one that is a day ahead on Brindle expires every deposit. So that row now names this consequence too. By reading, a repair in the middle of a move, when only one end
of the successor is in service, is also one of one end alone. An equal transfer of the next 25 hours is then a doubt until it is delivered, and the forced plan is right about it.
