Status: fixed
Test: go test -C lab ./ledger/... -count 1 -run '^(TestAcceptedTransactionOutlivesARestartOfAllThreeValidators|TestResumesWithWhatWasWaitingAndNothingElse)$'

# Accepted transactions did not outlive a restart of all three validators

**How it showed.** Ashgrove's validators were killed for 4 s with their disks intact, and 122 accepted transactions were in no
block.

**Cause.** The pool was in memory alone.

**Fix.** A validator keeps its pool in the chain's database, and syncs that before it says that it holds a transaction. Writes to
it keep their order, so the pool that a node wakes up with matches its head, orphans that a reorg returned included.

**Test.** The first kills all three during a halt. It failed before the fix.

**Cost.** An fsync on two validators before each acceptance, shared by transactions that arrive together.

**Tried against it.** A second reading followed each way of saying "held" to its fsync, and found that a transaction was still
dropped after 30 minutes ([ledgers-19](ledgers-19.md)). Its tests passed under `-race` on a busy machine.
