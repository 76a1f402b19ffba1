Status: fixed
Test: go test ./internal/services/coordinator -run TestDepositsFromBeforeAMoveCannotHoldALaneInTurn

# Old deposits with deadlines nine minutes apart kept a coordinator from noting their backlog

**Found by** an independent test of the fix of [attest-4b](attest-4b.md). 400 deposits of a dollar held a lane for over 32 hours.

**Cause.** The ten minutes before the call of `noteBacklog` began again whenever the lane's first deposit expired.

**Fix.** They begin again only when the lane has no signed deposit left.

**Cost.** A lane that is never empty notes its backlog as soon as the token is short for a second time. That is one small transaction in ten minutes at most.
