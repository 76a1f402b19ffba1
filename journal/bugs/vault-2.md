Status: fixed
Test: go test ./internal/tools/deploy -run 'TestTheMinterRefusesABurnToGovernanceOrReferences|TestASuccessorRefusesContracts|TestASuccessorThatWouldSend'

# A direct call can send money to the bridge's Governance, References or Slot

**Found by** an independent review of the new ends.

**How it showed.** A burn to Ashgrove's References, sent straight to the Minter, was released there and lost. Every client refuses it ([pay-13](pay-13.md)).

**Cause.** The ends are created with the contracts of the deployment file as dead ends, and the file did not name those three.

**Fix.** `trestle deploy` writes `governance`, `references` and `slot`, under the API's names, and both ends refuse those of both ledgers. For a move or a takeover it reads them from the ledger, so the old file need not have them.
An end that was created without them fails verification, so no signer endorses it. No contract changed.

An Executor is no dead end: its owner can make it call any token.

**Cost.** It holds from the move. A mint costs about 10 gas more, since more recipients share a last byte with a dead end.
