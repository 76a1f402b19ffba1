Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestPayoutServicePaysEachReferenceOnce$'

# The payout service skipped orders that it never paid

**How it showed.** Five burns whose references had settled as deposits were skipped. Nothing was paid or printed, and the service
exited 0.

**Cause.** Its record held only the reference.

**Fix.** A line of the record holds the chain, bridge, sender, direction, recipient, amount and reference, and all must match. An
order that ends as anything but `minted` or `released` is not recorded, and makes the service exit 1.

**Test.** Without the fix, none of the five burns was paid.

**Cost.** An old record matches nothing, so its orders are looked up on the ledger once more.

**Tried against it.** The same references with another recipient, which are now refused with exit 1.
A second reading ran both of the service's tests, and read the record's matching against torn lines and references with quotes. It
found that an old node could make the service give an order up ([sdk-6](sdk-6.md)).

**Since then** the service pays through the gateway, and keeps no record. The test above gives it the same references in both directions, and for another recipient.
