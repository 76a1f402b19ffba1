Status: fixed
Test: go test ./internal/services/coordinator -run 'TestAQuorumFormsHoweverFarItsLastSignerLags|TestACheckpointThatIsPublishedOutOfOrder'

# With two signers down and one node 15 s behind, a large burn is never released

**Found by** an independent test of the quorum, on a full network with 20 small burns a second. The burn was not released after 130 s, and both coordinators were `ready`.

**Cause.** The signature pool emptied a feed's votes after 10 s, so that they would be fetched again. But a long poll was already waiting with the old `after`. Its reply had
the newest checkpoint alone, and the next request asked only for what followed that. So the current signers' votes were gone before a slower signer reached the same height.

**Why the checks missed it.** The unit test of a lagging signer, and the simulation, asked each feed and took its reply at one moment, so no request was waiting when the votes were emptied.
In the scenarios, lane 0 moved on by lane checkpoints, and the other lanes caught up when the fault ended.

**Fix.** Votes no longer expire. A feed keeps its last 2,048 for heights, and one for each place of a lane checkpoint. Reading a feed again is a separate matter: a new pass
begins every 10 s, and only between two requests. A quorum now also forms with a signer that is further behind than the 256 heights that the others serve.

**Cost.** At most about 0.7 MB a feed and direction, by arithmetic, while there is no quorum.

**Tests.** `TestAQuorumFormsWithASignerThatLagsByLongerThanASignatureIsKept` was replaced by the first test above, which has waiting requests and lags of 15, 40 and 300 s.

The simulation's `TestEveryLaneIsOnlyAsLateAsTheThirdSigner` and the scenarios `late-signer-*.toml` judge each lane while the fault lasts.
