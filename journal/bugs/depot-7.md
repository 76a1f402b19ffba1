Status: fixed
Test: go test ./internal/services/gateway/store -run TestAPaymentThatIsEndingIsListedAsQueued

# The list of queued payments lacked those that were ending

**Found by** an independent test of the operator's tools. A look-up called the payment `queued` before and after the list.

**Cause.** The list searched by the stored status, which is already the end.

**Fix.** It also searches the ends that wait for their link.

**Test.** It fails without the fix. The original case now passes.

**Cost.** One more query while such ends wait.
