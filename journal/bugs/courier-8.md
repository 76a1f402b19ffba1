Status: fixed
Test: go test ./cmd/trestle -run TestAQuoteToTheZeroAddress

# A quote to the zero address said `fits`

**Found by** an independent test of the clients. The payment was refused.

**Cause.** The quote took that address for no `--to`.

**Fix.** The command refuses it before either.

**Test.** It fails without the fix, and the original case now passes.

**Cost.** None.
