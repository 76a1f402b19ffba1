Status: fixed
Test: go test ./internal/services/api -run TestAnOnwardTransferThatWaitsIsLateAndSaysWhy

# An onward transfer that waited was never late, and had no expected time

**Found by** the review of 0.4.0.

**How it showed.** With its last route paused, or all signers frozen for 90 s, the page said "Going on" and "It may take longer than usual", as it did for one that was on time.

**Cause.** The API knew lateness and forecasts only for the first leg, and left the forecast out for that reason.

**Fix.** An onward burn is `late` once it has been in the Forwarder for 30 s, and while either leg is late. Its expected time adds a home block and the
second route's forecast to the first leg's. `onward.obstacle` says, from the second route's index, why that Vault would not take it, and the page shows that.
`reason` stays `forward`, since programs such as `trestle relay` act on it, and clients that read nodes give the same.

The index cannot tell that a Forwarder is not connected to the route, or that no coordinator has coin. Such a transfer is late and has no obstacle.
A route's "On its way" on the status page is a claim on its backing, and still leaves out the Forwarder's dollars, which are none.

**Cost.** A list with `late=true` now looks at every onward burn, as one with `stage=forwarding` does.
