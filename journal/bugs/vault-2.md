Status: open
Test: go test ./internal/tools/deploy -run TestTheMinterRefusesABurnToAshgrovesReferences

# A direct call can send money to the bridge's Governance, References or Slot

**Found by** an independent review of the new ends.

**How it showed.** A burn to Ashgrove's References, sent straight to the Minter, was released there and lost. Every client refuses it ([pay-13](pay-13.md)).

**Cause.** The ends are created with the contracts of the deployment file as dead ends, and the file does not name those three, or the executors.

**Why it is open.** The constructors take any list, so no contract needs to change. But the list is verified against the file, which would need new keys, and a move to apply them. That was not tried.
