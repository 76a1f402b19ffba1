Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestABridgeMovesWhateverStateItIsIn$'

# `repair` told the admin to pay a shortfall into a retired Vault

**How it showed.** In a second reading of [recovery-37](recovery-37.md). The Vault had handed over, and the Minter was robbed before it could. The command named the old
Vault, from which nothing ever leaves again, and after that payment asked for the same sum anew. With the successor's file it named a waiting Vault, whose dollars do not count yet.

**Cause.** It always named the Vault of the deployment file.

**Fix.** It names the Vault in service. While the dollars are split it names the successor, since anyone can finish the move before a payment lands.

**Test.** Three cases, which pay what the command asks for, where it says. All failed without the fix.

**Cost.** None.

**Tried against it.** `TestRandomTheftsHalfWayThroughAMove`, with 1,000 seeds. It robs both ends that are in service, follows the commands' advice, and finishes the move.
With the fixes of recovery-50 to -56 undone together, the test failed.

**Since then.** A move no longer splits the money, the debts or the inboxes between two deployments, so this state cannot arise. The test robs a bridge before, between and after the handovers,
repairs it at each later step, and demands the exact shortfall and every transfer carried out once.
