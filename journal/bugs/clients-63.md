Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestANodeThatLagsDoesNotSayThatThereIsNothingToCancel$'

# A thief could keep `cancel-all --send` from ever ending

**How it showed.** In a second reading of the admin's own transaction ([clients-24](clients-24.md)), before that was released. If one ledger needed a call at every look, and no three signers gave the time, the command sent that call for ever.

**Cause.** An urgent call goes before the transaction that shows the other ledger's nodes to be current, so that one never had its turn.

**Fix.** It is sent as soon as the first urgent calls are in blocks.

**Test.** One ledger always needs a call. The command must make it first, then send the other transaction, and end. Without the fix it ran out of time.

**Cost.** A change that is scheduled meanwhile is cancelled only after that transaction's block, or two minutes. `--watch` sends no such transaction, and is not held up.

**Tried against it.** A second reading saw the test fail without the fix. It then had the node lose the other transaction, and refuse it with `nonce too low` every time.
In both cases the call came first and again after two minutes, and the command ended with `cannot tell`.

**Since then.** The transaction that proved the nodes current is gone, and with it the loop. `cancel-all` sends once on each ledger, and ends ([admin-sending](../admin-sending.md)).
