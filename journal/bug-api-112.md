Status: open
Test: go test ./internal/api -count 1 -run '^TestASignerThatIsRemovedKeepsALostBranchInDoubt$'

# A rotation that removes a signer can end the doubt about a lost branch

**How it showed.** It breaks Q1. In a second reading of [api-117](bug-api-117.md), whose fix left it. A replica on a lost branch lists four of five signers, and the fifth is the one honest signer of a delivery on the new branch.
The replica answers 503, until a rotation removes the fifth. It then calls the minted deposit `signing`. By reading, so does one that is restarted without that feed after any such rotation.

It takes a reorg that is deeper than the confirmations, two signers that lie, and a timelocked rotation that runs while the replica and the other two are still on the lost branch.

**Cause.** The feeds are counted against the present signers, and not against those of the delivery.

**Fix.** None was built. The contract's status does not say when the signers changed, and the index reads no log of Governance. A count kept in memory would not outlast the restart that changes the list.
A replica that lists all five, and keeps the removed one's feed, stays in doubt.

**Test.** That case, as an expected failure.
