Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'AndAnExplorer/(mistyped_hash|one_of_a_batch)'

# A search opens a page without the payment, or denies a mistyped hash

**Found by** an independent test of the web app in a browser.

**How it showed.** A result that was still confirming led to the first page of its batch. A hash without `0x`, or one character short, got "No transfers match".

**Cause.** A reorg can change such a transfer's ID, so its link named only the transaction. Only a mistyped address was recognized.

**Fix.** The link also has a digest of the transfer's sender, reference, recipient and amount, and the page shows that transfer. A batch's rows use the same link. A text that is nearly a hash gets a notice that names the mistake, and the page says that it looked only for a reference.

**Cost.** Such a page reads its whole batch at each look if the transfer is beyond the first page, as that of the visitor's own payment does.
