Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^TestAfterATakeoverNoOldReferencePaysAgain$'

# A paid batch or order was called unsent, with advice that paid it again

**How it showed.** Once a later batch had used the same reference, the retry of a paid batch said to start anew. The retry of a paid
single order was refused, and told to take a new reference (clients-8).

**Cause.** The newest log under a reference was taken for its payment.

**Fix.** The clients refuse the later batch. If one is sent to the contract directly, the search goes on past it until a transaction
accounts for all of the orders. A single payment is found by the block in its mark.

**Test.** The first test reuses a reference directly, and the second through the client. Their original forms failed at 7c56a28.

**Cost.** None beyond [A9](A9.md).

**The SDK and the web app.** `TestTheSDKAnswersForTheOrder/one_reference` and `/reused_label` cover the SDK.

**Tried against it.** The advice to "leave out what is paid" was given of payments that a reorg could still drop. It now waits until they
are final: see [clients-9](clients-9.md). A second reading ran both tests and read `settle`, and found only
[clients-14](clients-14.md).

**Since then.** The contracts record this, and [the client reads it from their state](../client-by-state.md). The code and the test described above are gone, and the `Test:` line names the test that replaces it.
