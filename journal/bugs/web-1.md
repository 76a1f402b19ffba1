Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheWebAppFindsTheRightTransfer$/^shared_transaction$'

# The web app said that a transaction did not hold a payment which it did

**How it showed.** The visitor's transfer was beyond the first page of its transaction, as in a batch, or when a stranger carries
it out with others. The page said "None of these is your payment", and offered to send it again.

**Cause.** It looked for the visitor's transfer in one page.

**Fix.** It reads all of the transaction's pages before it says so.

**Test.** A stranger's transfer fills the first page. Without the fix, the payment was not found.

**Cost.** More requests, for such a transaction alone.

**Tried against it.** Nothing more.
