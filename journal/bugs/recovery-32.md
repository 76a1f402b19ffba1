Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestABridgeMovesWhateverStateItIsIn$'

# A handover made a wrong repair permanent

**How it showed.** In a second reading of [recovery-21](recovery-21.md). A wrong repair voided a true debt, and the resume was forced. The bridge was closed and
drained, so `trestle admin drained` passed it, as the signers' endorsement would have. A retired Vault takes no repair, and its successor can restore only what it
has voided itself. A true burn that was voided would be lost in the same way.

**Cause.** The move compared only the cursors with the outboxes.

**Fix.** Until one end has moved, `drained`, `endorse hand-over` and `hand-over` also run the audit, and refuse while there is anything to repair or a doubt. A closed
bridge can still be repaired. A shortfall does not stop a move, since it can be paid into the successor.

**Test.** A voided debt and a voided burn are each refused, and pass after the plan's repair. Before the fix, the first was seen to pass for drained.

**Cost.** Each of those commands takes an audit's time.

**Tried against it.** The drills of a move in lab/e2e.
A bridge that was twice robbed and repaired, with forged debts, passes (`TestARobbedAndRepairedBridgeIsResumedAndMoved`).

**Since then.** A move no longer splits the money, the debts or the inboxes between two deployments, so this state cannot arise. The test robs a bridge before, between and after the handovers,
repairs it at each later step, and demands the exact shortfall and every transfer carried out once.
