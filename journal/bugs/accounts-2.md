Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAPartnersPaymentIsMadeGoodInItsOwnAccount

# The payment that makes a partner's erased one good goes into the company's account

**Found by** reading. When an operator settled a partner's payment as `unpaid`, its reason named the key `again-` and its ID. The partner found nothing under that key, and got no event of it, so it could have paid the recipient again itself.

**Fix.** The new payment has the old one's account.
