Status: fixed
Test: go test ./internal/tools/doctor -count 1 -run '^TestABridgeOf530cbd75IsCheckedAgainstItsOwnCode$'

# The doctor called a sound bridge of 530cbd75 a fault

**Found by** an independent test of the upgrade.

**How it showed.** Programs are replaced before the contracts. The new `trestle doctor` said "do not serve this bridge", and skipped its later checks.

**Cause.** It knew only this build's Vault, Minter and Reader.

**Fix.** The program holds 530cbd75's creation code too. The Reader shows which release deployed an end, and all of that end's code and creations must be that release's. A warning asks for the move.
A handover and a takeover still accept only this build's contracts as the new ones. `deploy` and the checks of Executors compare none of the three old contracts.

**Cost.** The program is 121 kB larger.
