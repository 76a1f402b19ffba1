Status: open
Test: go test ./internal/admin -count 1 -run '^TestAPauseWhoseReceiptIsWithheldDoesNotUndoAResume$'

# A pause whose receipt the nodes withhold undoes a resume that comes meanwhile

**How it shows.** The only node gives receipts twenty blocks late. `pause` is made, and the admin resumes while the command still waits for the receipt. The command pauses again.
A cancellation likewise removes what was scheduled meanwhile. The call is also repeated if the nodes give neither the receipt nor the state. See the table of [clients-66](clients-66.md).

**Cause.** A used nonce without a receipt looks the same whether the call took it or another transaction of the key did.

**What the command does.** It sends the call again as soon as a block shows that it is needed, and never otherwise. If no block up to 30 s later shows that, and no receipt has come, it says that it cannot tell.

**Why it is open.** A pause and then a resume is also what a lagging node shows of two earlier commands, and then this pause must be sent ([clients-97](clients-97.md)).
A late pause can cost money ([clients-67](clients-67.md)), and a second one cannot. Only contracts that record each call's ID close it.

**Test.** It is expected to fail. `TestAnUrgentCallIsMadeOnceThoughItsReceiptIsWithheld` has the case without a resume, `TestAnEarlierPauseThatALaggingNodeShowsDoesNotEndThisOne` the lagging node,
and `TestAnUrgentCallDoesNotWaitForTheReceiptOfARefusedOne` the call that is still needed.
