Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestAReplicaThatHasAskedNoSignerReportsNoLostQuorum$'

# Just after a start, a replica says that no signer is signing

**How it shows.** It breaks Q17. In the story `tags`, 0.5 s after a restart, a replica that was not behind gave `degraded` with the reason `quorum`: "Only 0 signers are keeping up with Ashgrove".
All five were up. Its next answer, 0.3 s later, was `ok`.

**Cause.** By reading: each feed counts as unreachable until its first reply, and the health does not wait for that.

**Fix.** While a feed has neither answered nor failed, and those that have leave no signer to spare, the reason is `stale` and the status is `behind`.

**Test.** A current index with none, some or all of its feeds tried. Its first case was the expected failure.

**Cost.** If two feeds hang as a replica starts, it says `stale` until those requests time out.

**Tried against it.** Feeds that fail still give `signers` and `quorum`. A second reading saw the test fail without the fix, and fixed the same in `/v1/signers` ([api-86](api-86.md)).
