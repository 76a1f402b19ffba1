Status: fixed
Test: go test ./internal/services/gateway/store -run TestAKeyThatSchema12RefusedAndThenPaidIsStillItsPayments

# After an upgrade from 0.3.0, one repeated request stopped the gateway as corrupt

An independent tester found it in the review of 0.4.0. It took a key that 0.3.0 had refused and then paid, or that a recovery had found. Every repeat of its request stopped the gateway again, also after `recover`.

**Cause.** The background work after the upgrade gives a key of 0.3.0 one spare record, and the refusal's came first. The index still said that a payment had the key, and a reader that found no spare of a payment took that for damage.
On another route the same key was answered as refused, although it had been paid.

**Fix.** A key whose spares name no payment is looked up among route 0's payments and stubs. It is missing only if it is in neither.

**Not chosen.** Writing the second spare would not mend the databases that 0.4.0 has upgraded, without a second pass over all their keys, during which searches fail.

**Cost.** On a later route of an upgraded database, a repeat of a refused key takes one more round trip.
