Status: fixed
Test: go test ./internal/services/gateway/store -run 'TestAClockThatTheLedgersOverrule|TestALoneMachineThatBoots'

# A payment that came while the database's clock was wrong kept that date

**Found by** reading the limits that [field-8](field-8.md) left. A wrong `created` is a wrong answer, and a list by time leaves the payment out, so this is a bug although a manual described it.

**Fix.** Each replica keeps a time that a ledger's newest block has confirmed, and carries it forward by the monotonic clock, which nobody sets. If the database's clock is over a minute away from that, the replica's time dates payments and events.
So it does not matter whether the database shares the replica's machine. One ledger can confirm a clock, and it takes both to overrule one, so a destination that lies changes no date.
A machine that was suspended also finds the two clocks apart. New payments therefore wait until a block has been read since they parted, which takes up to two seconds.

**Not chosen.** The median of three clocks fails on SQLite, where two of them are one. The ledgers' time alone stops when they halt.

**Test.** Both fail without the fix.

**The day of the limits** is [clock-2](clock-2.md).
