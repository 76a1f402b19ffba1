Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestSettingsThatWouldStopEveryTransferAreRefused$'

# The admin's commands accepted settings that `deploy` refuses

**How it showed.** `admin confirmations 3,4,140` was scheduled on pruned nodes, and `admin checkpoint-size` took any size. Either stops
deliveries for a whole timelock, while deposits lock money. A second reading found it.

**Cause.** The probes of [D4](D4.md) and [recovery-12](recovery-12.md) ran only at deployment.

**Fix.** A deeper last lane or a larger checkpoint must pass the same probes. Lowering either is never refused.

**Test.** It failed with the probe of the state taken out.

**Cost.** None.

**Tried against it.** The probes see only the admin's nodes, and a multisig can still send such a call by hand.
A second reading ran the test and read the checks. It found nothing.
