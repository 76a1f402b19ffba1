Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestAFloodOfLookUpsIsAnsweredWithinTheNodeRate|TestAFewClientsCannotTakeAllOfTheNodes)$'

# Unknown hashes took a replica's HTTP nodes far past `node_rate`

**How it showed.** In a second reading of [rpc-40](rpc-40.md). On a quiet ledger, each look for an unknown hash made 1,058 requests to a node, was charged as one, and ended in a 503.
By reading, it made over 20 on a busy one, and a denial looks twice. Other clients kept their share of `node_rate`, but one client could spend the provider's quota, on which the index depends.

**Cause.** The check of a denial was not charged, also ran for the first look, whose denial is never served, and kept nothing of a search that failed.

**Fix.** It runs only after the wait for a block, and is charged as six more lookups. The search of a quiet ledger is shared and remembered ([rpc-54](rpc-54.md)).

**Test.** Once that search is done, a look makes at most four requests for each that it is charged. It failed without the fix.

**Cost.** With an HTTP node, a replica denies about three hashes a second by default, and not 25. By reading, a denial takes a few seconds longer while others flood it.
The search is not charged. It is made again after 1,024 blocks without a denial.

**Tried against it.** The limiter's tests. A second reading saw the test fail without the charge. It passed with the first look checked, and now does not. It found [rpc-56](rpc-56.md). No flood was run over HTTP.
A third flooded the limiter alone, with and without the charge, from 1 to 24 clients that ask for unknown hashes or pending ones. Beside up to 20, none of another client's 120 lookups was refused. Beside 24, three were, and two without the charge.
Beside 2 to 24, a client with few denials got them all. The flooders got a thirteenth of theirs or fewer, and 20 that all ask for unknown hashes got none. It found [api-91](api-91.md) and [api-92](api-92.md).

**Since then.** A denial no longer waits or needs the nodes, so none is refused ([api-answers.md](../api-answers.md)).
