Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestAnUnsentOrder

# An order is `cancelled` or `failed` while the ledger will still pay it

**Found by** an independent test of the gateway's guards. One order was cancelled, one lacked funds and one met a paused dollar. All three ended, and all three were then paid.

**Cause.** A status described the queue, but the ledger obeys the customer's signature. Cancelling changed only the database, and nearly every refusal was final.

**Fix.** An order ends unpaid only when a final block is past its `valid_before`, or shows its reference used otherwise. Until then it is deferred with its reason.
A cancellation or a denial withholds it: the store lets it into no batch that is sent, and the sponsor only looks for its end. A refused one is sent once the cause has passed.

**Cost.** Such an order stays `queued` for up to 24 hours, and is judged at least every minute. A cancellation of an order answers `queued`.

The tests fail without the fix, and the case that first showed it now passes. Tests that expected an end at once now expect `queued`, or sign with short deadlines.
The lab's load signs orders to refused recipients with short deadlines, and its checker is unchanged. The outside judge accepts an order that is set aside only if it outlasts its story, and refuses an end that comes too early.
