Status: fixed
Test: go test ./internal/chain/txmgr -count 1 -run '^TestOnlyTheTransactionThatBlocksPassOverIsRaised$'

# Waiting behind another nonce drove the fee to its limit

**How it showed.** Behind a stuck transaction of the same account, a payment's tip rose from 0.001 to 500 gwei within 120 blocks. An earlier
run's payment that waited there too, and offered enough, was also replaced.

**Cause.** Whatever was not included had its fee raised by half, again and again, although no fee could get it past the nonce before it.

**Fix.** A transaction that is not the account's next is replaced only if it offers less than today's price.

**Test.** It failed on the code before the fix.

**Cost.** If the node suggests too low a tip, an account's payments outbid it one after another, and not all at once.

**Tried against it.** Both transactions still follow a base fee that rises tenfold. By reading, a node that lies can still raise a fee, as it can by
suggesting a high tip, but never past `max_fee_gwei`.
A second reading, which only read this fix, found nothing. The SDK had the same bug ([sdk-10](sdk-10.md)).
