Status: fixed
Test: go test ./internal/services/coordinator/onward -run 'TestAParcelThatTheKeyCannotAffordHoldsUpNoOther|TestABacklogGoesOnAsFarAsTheCoinDoes|TestAParcelThatTheTokenRefusesHoldsUpNoOther'

# A parcel that the onward key could not afford stopped all transfers to its route

**Found by** the review of 0.4.0.

**How it showed.** The key held 0.1 coin, and one parcel's fees were 0.12. A transfer whose fee was 0.00002 waited behind it. A token that refused one parcel did the same.

**Cause.** All of a ledger's parcels went in one call, and each kind of failure had its own way to make that smaller. A want of coin had none.

**Fix.** [One rule](../one-parcel-holds-up-no-other.md) halves any call that fails, until the parcels at fault stand alone. The small transfer now arrives in 9 s.

**Cost.** The carrier reads its balance before each round.
