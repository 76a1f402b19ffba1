Status: open
Test: go test ./internal/chain/bridge -count 1 -run '^TestAParcelOfWhichNothingGoesOnIsNotLogged$'

# The Forwarder logs a parcel of which nothing went on

**Found by** the review of 0.4.0, as the cause of keel-1.

**How it shows.** A parcel that the second Vault passes over keeps waiting, and each `forward` of it logs a `Forwarded` for 13,300 gas. One holder can so put more logs in a block than a hosted node returns.

**Cause.** `Forwarder._settle` logs every parcel that it was offered.

**The fix is built, and not in service.** See [next-ends](../next-ends.md#4-the-forwarder). It needs [loose-8](loose-8.md) fixed.
