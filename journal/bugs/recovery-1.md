Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestAWrittenOffDeliverySwallowsNoLaterTransfer$'

# A repair voided a later honest transfer

**How it showed.** A repair wrote off a payout. A month later the same people sent the same sum, the audit asked for a repair,
and that repair voided the burn: 10 burned, 0 paid, and the audit said `Sound`. It took a first repair that was killed between
the ledgers, a resume that a reorg moved to an earlier block, or a second incident between the two resumes. A resume that was
killed between the ledgers did it too, and so did a repair during a move to a successor.

**Cause.** An incident ended only when both ends had a repair and a resume whose block times overlapped. Until then its strays
were matched against every later entry.

**Fix.** Each repair call carries its `basis`: both outboxes and both inboxes, as the plan found them. The contracts only log
it. From the moment that either end executes one call, nothing consumed by then can be matched with an entry sent afterwards,
in either direction (`bound`, in internal/tools/history/incidents.go). The two ends' repairs are paired by equal bases, and no clock
or `Resumed` log is read. A new basis gives both ends a call, and `resume` refuses while only one end has had its call.

**Test.** Seven endings, in both directions. Without the fix eleven of the twelve cases with a mishap failed, nine of them
with "10 was sent and 0 paid". `TestRestlessHistories` plays four interrupted repairs with no rest between.

**Cost.** A changed format: `repair` has another argument, of 832 bytes, so the contracts must be deployed anew. If a second
too-deep reorg brings a dropped transfer back ahead of the pause after a call has been executed, it counts as a new transfer.
The shortfall that was paid in covers it.

**Tried against it.** 1,500 seeds each of `TestRandomHistories` and `TestRestlessHistories`, and 500 of
`TestAnUnfinishedRepairChangesNoEnding`, which compares a repair of one end with a repair of both. A repair made by hand with a blank
basis still ends its own inbox's incident at the resume.
A second reading played random wrong and partial repairs, with forced resumes and later equal transfers. None voided a transfer that was not
carried out, but some paid one twice: [recovery-18](recovery-18.md).
