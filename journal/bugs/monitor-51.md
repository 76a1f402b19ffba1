Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestAMovePausesNothing$'

# The old monitor reported a shortfall that was not there

**How it showed.** After [recovery-51](recovery-51.md). If the retired Vault was resumed first, the monitor paused it again for a `shortfall`. In the other order `unrepaired` went on firing.
The supply was fully backed, so that broke W2 and W3.

**Cause.** It counted the forged refund as in flight, though a retired Vault never pays it and no repair can void it.

**Fix.** What lies ahead of a retired Vault is no claim on the backing. It is still reported, as a `bad_handover`.

**Test.** That case. Without the fix the Vault was paused again.

**Cost.** None.

**Tried against it.** Both orders of the resumes, with the disk kept, and wiped before and after them. Wiped after them, the monitor pauses once more for the `bad_handover`, which is
[a stated limit](../../docs/monitor.md#limits) (X15).
A second reading undid the fixes of monitor-50 and -51 together, and the test failed. It ran no new case.
A later one followed the repair with a loss at the successor that is smaller than the forged refund, also while paused and across a wipe, with a change of the supply, and with a second forged refund. Each was paused within 30 s.
