Status: fixed
Test: go test ./internal/tools/admin -run TestOnlyAnAccountThatHasHadARole

# Removing a stolen key by a wrong address said "Nothing to do"

**How it showed.** An independent test of the admin's commands. `rotate`, `remove-monitor` and `unlist-coordinator` exited 0, and the key kept its role.

**Cause.** An absent address counted as one that had been removed.

**Fix.** It counts so only if the nodes show that it had the role. The first form of this refused a finished rotation on contracts in a genesis, whose first signers are in no log. Those are now read from the state before the rotation. If that is gone too, the command says that it cannot tell, and lists the signers.

**Test.** It fails with the fix undone. The original case passes on the real programs. `TestCalldataForAMultisig` in `lab/e2e` has the genesis.

**Cost.** A search of the logs, of up to 15 s a ledger, for an address that has no role.
