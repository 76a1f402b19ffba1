Status: fixed
Test: go test ./internal/services/api -run TestAQuoteSaysWhetherTwoRoutesAreConnected

# A quote said that an onward transfer to a retired route fits

**Found by** an independent tester of 0.4.0.

**How it showed.** The API said `fits: true` for a burn that `trestle burn` refused.

**Cause.** It asked only whether the two routes are connected.

**Fix.** It also reads the other route's Vault, which is on the home ledger: whether that is paused or closed, and its least and largest amounts.

**Cost.** Such a question is charged six requests against `node_rate` in place of three, once for each block.
