Status: fixed
Test: go test ./internal/engine/following -run TestFastDepositsAreRightAfterARepair

# The Go client could show a held fast deposit without its fill

A fast deposit is filled and delivered, and a reorg deeper than its lane waits then renumbers it. While it was `held`, the Go client and the commands showed no `fill`, which reads as if the recipient had not been paid. The API showed the fill.

**Cause.** `records.Fill` searched the logs only if the deposit's own delivery took a fill, or if the Minter still had the fill as unpaid. The delivery under the old number had cleared that.

**Fix.** For a deposit that is held or reorged, the client reads the lane's deliveries back to where it left the outbox, and notes the fills that they took. That grows with the incident, and is no read at all where the lanes agree.
Searching the logs of every held lot was rejected, since a lot that nobody filled would be searched for back to the deployment.
