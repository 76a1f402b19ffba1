Status: fixed
Test: go test ./internal/services/gateway/recovery -run 'TestWhatARecoveryFindsOfAKeyHoldsForItsAccountOnly|TestARecoveryCancelsTheCompanysPaymentByItsKeyAndAPartnersByItsID'

# A recovery mixes up two accounts' payments that have the same idempotency key

**Found by** reading, and then shown by the tests. The company and a partner each had a queued `invoice`, and a backup was made. The company cancelled its own, and the partner's was paid.
After a restore and `trestle gateway recover --pay-queued`, the cancelled payment was paid too. And `--cancel` with one key cancelled that key's payment in every account.

**Cause.** What a recovery had found was kept in a map by the key's text, which was unique until there were accounts. The list of `--cancel` was matched by that text too.

**Fix.** The map is by the key's ID, which includes the account. A key in the list names only the company's own payment, and an ID names any. The command prints the account and the ID of a partner's.
