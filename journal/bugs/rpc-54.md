Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^TestAnAnswerTakesFewRequests$'

# Over HTTP, no transaction was denied while a ledger was quiet

**How it showed.** In a second reading of [rpc-40](rpc-40.md), with no fault. After 1,024 empty blocks on either ledger, which is 17 minutes of Brindle, a status could not tell what became of a wrong or dropped hash. The API answered 503.

**Cause.** The check of a denial needs a transaction that a lagging node lacks, and looked no further back for one.

**Fix.** It then takes those of the block in which the contract last queued, delivered, paid a debt or was repaired, and links that block. A node that has them lacks no transfer and no delivery, and the answer says no more than that.

**Test.** A denial on a quiet ledger, used and unused. It failed without the fix. A node that stopped before a deposit still does not deny it there.

**Cost.** A command's denial on a quiet ledger reads the 1,024 blocks, and links one. By reading, it still cannot tell if that block is too far back under a tag ([rpc-53](rpc-53.md)), or older than the node's index of transactions.

**Tried against it.** The balancers of rpc-40. A second reading saw the test fail without the fix, and found [rpc-55](rpc-55.md) and [rpc-56](rpc-56.md).

**Since then** a denial needs no such check: it is true of the blocks that it names ([answers.md](../answers.md)).
