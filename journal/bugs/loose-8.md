Status: open
Test: go test ./internal/tools/deploy -count 1 -run '^TestASuccessorCanHaveANewForwarder$'

# A faulty Forwarder cannot be replaced

**Found by** the review of 0.4.0.

**How it shows.** `trestle deploy` keeps a route's Forwarder in every move, and verification refuses a successor that has another. The admin can only close onward burns.

**Cause.** The deployment file names one Forwarder, and the API, the audit, the monitor and the carriers each follow that address for a route's whole history.

**What is left.** The contracts allow it, and a test of the next ends replaces 0.4.0's with a parcel under way. The programs need a list of Forwarders, which is not built. See [next-ends](../next-ends.md#4-the-forwarder).
