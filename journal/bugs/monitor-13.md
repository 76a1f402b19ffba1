Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestAProposalIsRenewedBeforeItLapses$'

# A proposal could not be renewed, so a thief could take over the guardian's role

**How it showed.** A thief has the admin's key and three signers' keys, and proposes its own guardian. SECURITY.md and the runbook have the
guardian keep the opposite proposal standing, by renewing it before it lapses. `trestle admin replace` with new endorsements said "Nothing to do"
and exited 0. Once the proposal lapsed, the thief's guardian could accept, and nobody was left to cancel its changes.

**Cause.** The command took any standing proposal of the same account for its goal. Withdrawing first opened the same gap.

**Fix.** It has nothing to do only if its endorsements are the ones that the standing proposal used. New ones renew it, and too few are an error.

**Test.** It renews after a week, and has the thief try after the first proposal would have lapsed. Without the fix the renewal sends nothing.

**Cost.** A renewal starts the timelock again, as it does in the contract.

**Tried against it.** The same command again, also after its endorsements have expired, and a renewal with two endorsements.
A second reading ran the test and read the fix, and found nothing.
