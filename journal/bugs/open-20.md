Status: fixed
Test: go test ./internal/services/gateway/treasury ./internal/services/api -run TestACancelledTextStaysCancelled

# A text read `cancelled`, and later `half_cancelled`

**Found by** an audit of [ledge-7](ledge-7.md).

**Cause.** Once an account had become a treasury, Brindle might pay a text that Ashgrove had cancelled.

**Fix.** Since [open-2](open-2.md) it cannot. The state `half_cancelled` is deleted from the Go client, the SDK and the API, with the second cancellation on Brindle and the gateway's empty first batch.

**Test.** Both fail without the fix.

**Cost.** None. A treasury's `cancel` is one transaction again, and leaves the text free for a burn.
