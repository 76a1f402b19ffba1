Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^TestAfterATakeoverNoOldReferencePaysAgain$'

# An order's creation time could make its reference pay twice

**How it showed.** `Order.Created` and `--created` skipped the sender's batches from before that time. A retry with a later time, as
from `time.Now()`, missed the batch that had paid, and the contract accepted the second payment. The manual warned of it.

**Cause.** The contract checks that the client names the newest history, and not that it has read all of it.

**Fix.** The field and the flag are gone.

**Test.** It failed on the code before the fix.

**Cost.** Every payment reads all of its sender's batches: 13 round trips for 160. That includes a reference that the command makes up.

**Tried against it.** A stored order that still has the field is read without it. A second reading ran the test, and read that the search
stops only at the empty history or at one that it has checked.

**Since then.** The contracts record this, and [the client reads it from their state](../client-by-state.md). The code and the test described above are gone, and the `Test:` line names the test that replaces it.
