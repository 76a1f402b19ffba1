Status: open
Test: none yet

# A key that 530cbd75 had already pruned pays again after the upgrade

**Found by** an independent test of the fix of [guard-1](guard-1.md), in one run.

**Cause.** The old release deleted the key's only trace in the database.

**Why it is open.** The key's 32-bit tag is still in the treasury's logs, which a migration could read as `gateway recover` does. That has not been tried.

**Until then.** Repeat no request that is older than the retention at the upgrade, unless it has a `ledger_reference`.
