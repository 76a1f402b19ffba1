Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestABackdatedReleaseIsInTheStatementOfItsBlock)$'

# The outside judge let a transfer end before it was sent

**Found by** the outside check, whose story `outages` called 9 of 425 statements wrong. An independent reading traced it.

**Cause.** A reorg had put deliveries into a block that was stamped before their burns. For the sender, the product ends such a transfer when it was sent, so that a statement adds up.
The manual did not say so, and the judge used the delivery's stamp alone.

**Fix.** docs/statements.md has the rule, and the judge applies it to the sender's lines only. The product is unchanged.

**Test.** Its last check pins the product's rule, and passed before too. The reader who traced the failure wrote the judge's change, and found no breach in the same 425 statements with it.
The story and the planted lies have not been run since.
