Status: fixed
Test: make test-sdk-errors

# An aborted read of the API gave `api_unavailable`

**Found by** a reading of the SDK. `quote`, `getTransfers` and `listTransfers` blamed the API, and `wait` reported that as trouble.

**Cause.** The loop over the replicas took the caller's signal for a replica's failure.

**Fix.** It ends with `aborted`.

**Test.** It fails without the fix.

**Cost.** None.
