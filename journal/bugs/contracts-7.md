Status: fixed
Test: scripts/forge test --match-test testNoPathPaysAReferenceThatAnyPathHasUsed

# A reference that was sent by a plain `deposit` or `burn` could be paid again

**How it showed.** A relayer held a signed order until its owner had sent the same reference with a plain `burn`, and then sent it too. Both were paid.
The manuals listed this as an exception to paying once.

**Cause.** The plain calls did not use `References`, so their `ref` was only a label.

**Fix.** A plain call marks a reference that is not zero, as an authorization does. It cannot say which batches its sender has checked, so it
refuses a reference from an account that has sent one. Such an account uses `depositFor` or `burnFor`, as the clients always do.

**Test.** The two tests replace `testAPlainTransferDoesNotUseUpAReference`, which showed the second payment going through.

**Cost.** A plain transfer with a reference costs about 35,600 more gas, so the limits in `lab/gas` went from 66,000 to 102,000 for a deposit, and from
58,000 to 94,000 for a burn. One without a reference, and every path that the clients take, costs what it did. A new deployment is needed.

**Tried against it.** A second reading ran the tests, and read plain calls, authorizations and batches in each order, with reorgs
that swap them, without result. The old gas limits still hold for a transfer without a reference, and
`TestATransferWithoutAReferencePaysForNoMark` now checks them.
