Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestAResumeThatANodeDatedInTheFutureHidesNoLaterTheft)$'

# One garbled header could keep a ledger from being paused

**How it showed.** A node gave the block of Brindle's resume a timestamp in the future. A later forgery on Ashgrove then left the
Minter running, also after a restart.

**Cause.** The resume was saved as it came, and counted as the answer to every earlier time.

**Fix.** A resume that is dated after the head is an error, and is read again. So is any header with another number than was asked
for.

**Test.** The case of the timestamp fails without its check.

**Cost.** None.

**Tried against it.** A wrong number, and thefts on either ledger.
A second reading ran the tests and read the fix, and found nothing.
