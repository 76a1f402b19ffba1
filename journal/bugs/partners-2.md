Status: fixed
Test: go test ./internal/services/gateway/intake -run TestTheCompanysKeyCannotUseAPartnersLedgerReferences

# An ordinary key of the company could use up a partner's ledger reference

**Found by** paying under `acme/inv-2` with a key of `main` that is not the owner's. The partner's own payment then got `reference_in_use`. The same refusal told `main` which references the partner had used.

**Cause.** Only partners had a rule for their references. Keys from before accounts are all in `main`, and some may be partners'.

**Fix.** `main` is refused a reference that begins with an existing partner's name and a slash. A gateway without partners refuses nothing new. References that `main` paid before the account was made stay paid.

**Test.** It fails without the fix.
