Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestLookUpsAndEventsSayWhatTheEscrowSaysOfEachDebt$'

# After a part payment and a strike by hand, a burn is `owed` though nothing is

**How it showed.** It breaks K5. The first two cases of [api-108](api-108.md) gave the same answers for a Vault that has no successor. The Go client had the first too. By reading, this is older than the fix of api-98.

**Cause.** See api-108. The client picks the struck payouts in much the same way.

**Fix.** The index's is that of api-108. The client cannot tell, where it would call a payout `owed` whose creditor is owed nothing.

**Test.** Both cases in the API, and the first in the client. Each failed without the fix.

**Cost.** That of api-108.

**Tried against it.** The histories of api-108, which did not ask the client. Those of its second reading did. That reading also found [clients-103](clients-103.md).

**Since the permanent contracts.** The Escrow names the range that it pays, strikes or restores, so this fix and its tests went with the guessing ([the index on those contracts](../index-by-ranges.md)).
