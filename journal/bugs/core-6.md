Status: fixed
Test: go test ./internal/services/signer -run TestASignerSharesARecentHeightWithOneThatIsFarBehind

# A third signer that is over 256 busy blocks behind shares no height with the others

**Found by** an independent test of the core, with a node 275 blocks behind. All three signers were `signing`, and a coordinator that had just started released no large burn.

**Cause.** A signer served only its newest 256 undelivered heights.

**Fix.** It still serves 256: the newest 128, and a sample of the older ones that thins out with age. The sample is drawn from each checkpoint's hashes, so all signers keep the same ones.

**Cost.** A coordinator that starts beside a signer 128 to 256 blocks behind may wait a few more blocks for a height in the sample. One that was running has kept every height ([attest-8](attest-8.md)).
