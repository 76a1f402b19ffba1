Status: fixed
Test: go test ./internal/plumbing/keys -run TestASilentModule

# A silent hardware module stopped the treasury without a word

**Found by** an independent test of the gateway. A payment stayed `sending` with no reason, and the gateway said that it was ready.

**Cause.** A call into the module had no deadline.

**Fix.** A signature fails after 9 s, in every program. The call cannot be interrupted, so no other begins until it returns.

**Test.** It covers the deadline, which is new code.

**Cost.** A goroutine for each signature.

The case that first showed it has not been run again.
