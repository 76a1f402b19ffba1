Status: fixed
Test: go test ./internal/tools/payroll -run 'TestAFileOnAFurtherRoute|TestARowWhoseReferenceAGatewayHasOnAnotherRoute'

# A payroll through a gateway reported a deep reorg that never was

**Found by** an independent tester. Two files on two routes had one reference, for different people. The second said `unknown`, "as after a deep reorg", and could wait for ever.

**Cause.** The gateway named the other route's payment as the holder of the reference, and the run took that for its row's, with the other ledger's heights.

**Fix.** A file's references must be its route's ([a-reference-has-one-route](../a-reference-has-one-route.md)), so the second file is refused before anything is sent. A holder that 0.4.0 accepted on another route makes the row a `conflict`, which names that payment. It costs nothing.
