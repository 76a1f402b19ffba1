Status: open
Test: go test ./internal/api -count 1 -run '^TestAReplicaThatHasAskedNoSignerReportsNoLostQuorum$'

# Just after a start, a replica says that no signer is signing

**How it shows.** It breaks Q17. In the story `tags`, 0.5 s after a restart, a replica that was not behind gave `degraded` with the reason `quorum`: "Only 0 signers are keeping up with Ashgrove".
All five were up. Its next answer, 0.3 s later, was `ok`.

**Cause.** By reading: each feed counts as unreachable until its first reply, and the health does not wait for that.

**Fix.** None was tried. The reason could be `stale` until each feed has been asked once.

**Test.** A current index with feeds that have not been asked, as an expected failure.
