Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestLookUpsAndEventsSayWhatTheEscrowSaysOfEachDebt$'

# After a successor's sound repair, one bad node can make the look-up of an inherited debt by its ID a 503

**How it shows.** In a second reading of [api-87](api-87.md), whose fix caused it. It breaks N8. One node of three will not say what the creditor is owed, and another gets the indexed block a moment late.
A list and a look-up by transaction answer, but one by ID is a 503.

**Cause.** The other two ask again while the nodes differ. A look-up by ID had needed no node's call before, and did not.

**Fix.** It asks again too.

**Test.** That case on all three paths. The one by ID failed without the fix.

**Cost.** Where the nodes go on differing, that 503 comes as late as a list's. Each try counts against `node_rate`.

**Tried against it.** In a second reading, the test failed with the fix taken out. Beside a node that hangs and one that is late, the look-up answered after 8 s.
Beside two that refuse, it asked six times and gave a 503 after 2 s. Beside two that hang, the 503 came at the request's deadline of 25 s, where one try takes 8 s. Nothing wrong was found.

**Since the permanent contracts.** The Escrow names the range that it pays, strikes or restores, so this fix and its tests went with the guessing ([the index on those contracts](../index-by-ranges.md)).
