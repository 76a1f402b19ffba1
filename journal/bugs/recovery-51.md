Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestABridgeMovesWhateverStateItIsIn$'

# One forged deposit between the two handovers locked every dollar in

**How it showed.** The Vault had handed over, and three stolen keys gave the closed Minter an expired deposit, which queued a refund. After the repair the audit still
asked for a void mark at the retired Vault, which takes no call, so `resume` refused. By reading, `drained` and `endorse hand-over` then waited for that refund to be delivered,
for ever. The old Minter takes no burn, and the new one would never have opened.

**Cause.** Both took a retired inbox for one that would consume more.

**Fix.** A retired inbox that is on its source's history needs no marks, and the move does not wait for what lies ahead of it. If any of that is truly due, the
audit says so ([recovery-52](recovery-52.md)).

**Test.** That case, to the end of the move. It failed at the resume without the fix.

**Cost.** The old bridge's monitor still counts that refund as in flight. In one run it paused the retired Vault again after its resume, which stops nothing. With an empty disk it
paused the Minter again too, and a second resume ended that. Both moves finished, and the successor's monitor stayed calm.

**Tried against it.** `TestRandomTheftsHalfWayThroughAMove`, with 1,000 seeds. It robs both ends that are in service, follows the commands' advice, and finishes the move.
A second reading found [recovery-65](recovery-65.md), and fixed the monitor's false shortfall as [monitor-51](monitor-51.md).
With the fixes of recovery-50 to -56 undone together, the test failed.

**Since then.** A move no longer splits the money, the debts or the inboxes between two deployments, so this state cannot arise. The test robs a bridge before, between and after the handovers,
repairs it at each later step, and demands the exact shortfall and every transfer carried out once.
