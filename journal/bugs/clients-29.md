Status: fixed
Test: make real-release && go test -C lab -tags anvil ./e2e/anvil -count 1 -run '^TestARecoveryAndAMoveOnAnIdleLedger$'

# A recovery stalled on a ledger that makes no empty blocks

**How it showed.** In a run of the runbook on anvil with automine, for a second reading of [clients-28](clients-28.md). After a forged mint and the pause, `repair --send --wait` failed after 90 s.
It blamed the node, and advised naming the blocks, which does not help. By reading, a timelock would never have ended either, so neither a repair, a rotation nor a closing would have been executed.

**Cause.** A forgery is proved by later blocks of both ledgers, and a timelock ends by the newest block's time. On a paused or closed bridge, nothing makes a block.

**Fix.** With `--send`, a command sends an empty transaction to a ledger whose `max_head_age` is over five minutes when it needs a block there: to prove a forgery, to end a timelock
that is over by the clock, or before it finds nothing to do. Commands without a key cannot. Their errors and the runbook say that any account's transactions will do.

**Test.** Pause, audit, repair, resume, close, endorse and hand over, with no service running. Without the fix it failed at the repair.

**Cost.** An empty transaction, at most every 5 s while a block is needed.

**Tried against it.** Only by reading, beyond the test. The empty transaction waits for the key's pending ones as a call does, and `cancel-all --watch` sends none.
A second reading ran the test three times, and found [clients-31](clients-31.md). By reading, a command without `--send` has no key and sends none, and `pause` waits for none.
