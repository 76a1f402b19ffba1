Status: fixed
Test: go test ./internal/services/signer -count 1 -run '^TestIdleLanesDoNotKeepARestartedSignerBehind$'

# Two idle lanes kept a restarted signer behind for good

**How it showed.** With no backlog, a restarted signer stayed about 148 blocks behind, and said `signing`.

**Cause.** Its search for each idle lane's last entry outlasted the gap after which it threw the result away.

**Fix.** That of [C3](C3.md): an idle lane's position is read from the contract's state.

**Test.** The original form of the test failed at 7c56a28.

**Cost.** None.

**Tried against it.** See C3.
