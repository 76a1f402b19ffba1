Status: fixed
Test: go test ./internal/services/gateway/treasury ./internal/services/gateway/statement -run 'TestAPaymentIsMadeGoodOnceWhichever|TestAStatementSaysThatItIsIncomplete'

# After a recovery, a search by key denied a payment that was made, and exported lines passed for whole

**Found by** an independent reading of the answers that follow a loss of data.

**The search.** `GET /v1/payments?idempotency_key=` gave an empty list for a key that the recovery had read from a ledger, until its request was repeated. A program that then paid under a new key paid twice.
Such a key now gets 410 `payment_unknown`, which says to repeat the request.

An empty list remains for a key of which no ledger has a trace. The treasury has paid nothing under it. Answering "cannot tell" for every unknown key would be as true, and would make the search useless.

**The lines.** A statement's sums had `missing`, and the command printed it, but the lines over HTTP had nothing. They now come with the header `Trestle-Missing` and the name `statement-incomplete`.
A row of a new kind was the other option. It would have broken the programs that read today's files.
