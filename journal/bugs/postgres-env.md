Status: fixed
Test: go test ./internal/plumbing/database -run TestTheEnvironmentsSettingsGoBeforeTheDefaults

# `PGCONNECT_TIMEOUT` and `PGTARGETSESSIONATTRS` were ignored

**Found by** an independent reading of the fix of [world-3](world-3.md).

**How it showed.** In the test, a connection had 2 s in place of 77, and reached a primary though it was told to find a standby.

**Cause.** The defaults were added to the URL, which goes before the environment.

**Fix.** A default is added only if its variable is empty. A service file's value still needs to be repeated in the URL.

**Cost.** None.
