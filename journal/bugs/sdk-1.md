Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKAnswersForTheOrder$/^later_date$'

# An order with a later `created` time paid its reference again

**How it showed.** An order of 10 was paid in a batch, and then sent alone with a later `created`. It took 20.

**Cause.** `created` let the SDK skip older batches. A retry with a later time, a date in the future or a ledger that backdates
its blocks hid the batch that had paid.

**Fix.** The field is gone, and is ignored in stored orders. Every payment reads all of its sender's batches.

**Test.** Without the fix, it spent 20.

**Cost.** A sender with 160 batches makes 164 requests in 13 round trips for each payment, where `created` allowed 22 in 6.

**Tried against it.** The tests of `lab/e2e/pay_once_test.go`, which mix every way of sending.
A second reading ran the test, and read the search of a sender's batches against reorgs between its requests.
