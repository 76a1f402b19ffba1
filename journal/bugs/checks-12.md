Status: fixed
Test: go test -C lab ./ledger -count 1 -run '^TestCallWithMillionsOfNestedValuesIsRefused$'

# Nested values escaped the limit on a request's values

**How it showed.** In a second reading of [checks-10](checks-10.md). An `eth_getLogs` of 15 MB, whose topics were 650 objects nested 5,000 deep, took a node to 1,218 MiB, and a second to 1,809.
The manual says that a request may have 200,000 values.

**Cause.** That fix counted commas, and the first value of an array or object follows none.

**Fix.** Each array or object that is not empty counts too.

**Test.** Nested objects and nested arrays. Both reached go-ethereum before the fix.

**Cost.** Brackets in strings count too.

**Tried against it.** By its author: four nested requests of 15 MB got a 413. One just under the limit took the node to 188 MiB, and the large honest requests of checks-10 still pass.
A second reading saw the test fail without the fix. By reading, brackets in a string cannot lower the count, and HTTP, the provider's path and the WebSocket all apply it.
