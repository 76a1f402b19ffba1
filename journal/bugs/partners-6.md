Status: fixed
Test: go test ./cmd/trestle -run TestTheOwnerFindsAPartnersPaymentByItsIdempotencyKey

# `trestle gateway find` told the owner that no payment had a partner's idempotency key

**Found by** looking for a partner's payment by its key, as support would. Its address, its reference and its metadata all found it.

**Cause.** A look-up by key is within one account, and the owner's is `main`.

**Fix.** For an owner, the command asks as each account.

**Test.** It fails without the fix.
