Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestAPauseWhoseReceiptIsWithheldDoesNotUndoAResume$'

# A pause whose receipt the nodes withhold undoes a resume that comes meanwhile

**How it shows.** The only node gives receipts twenty blocks late. `pause` is made, and the admin resumes while the command still waits for the receipt. The command pauses again.
A cancellation likewise removes what was scheduled meanwhile. The call is also repeated if the nodes give neither the receipt nor the state. See the table of [clients-66](clients-66.md).

**Cause.** A used nonce without a receipt looks the same whether the call took it or another transaction of the key did.

**Fix.** The command reads `ranAt` of its ID from the executor, and needs no receipt ([admin-sending](../admin-sending.md)). A monitor's key has no executor.
Its first transaction is a plain `pause`, and any with a later nonce is `pauseUnlessResumed`, which the resume makes revert.

**Test.** With either key there is one pause, and the resume stands. `TestAnEarlierPauseThatALaggingNodeShowsDoesNotEndThisOne` has the case that looked the same, in which the pause must be sent.
