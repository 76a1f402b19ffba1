Status: open
Test: go test ./internal/services/gateway/store -run TestAWrongClockOpensNoNewDay

# A database whose clock jumps to another day gives that day's limits too

An API key has spent its daily limit. The database's clock is then wrong by enough to show another day, and the key can spend that day's limit at once. Each day keeps its sums, so the correction opens nothing, and that day has less when it comes.

**Why it is not fixed.** The case that found [field-8](field-8.md) must still pass, and it demands this. It lets days pass by moving the database's clock alone, while the replica and both ledgers keep the true time.
With 90 of 100 spent, it moves that clock on by a day, and wants 200 for 50 more three seconds later. Every input of the gateway is then the same as under a clock that is wrong by a day, so no gateway can give both answers.

**The fix, if that case is given up,** is to take the day from `trueTime` of [clock-1](clock-1.md) in place of the database's clock. The case would then need days that pass on all clocks, which libfaketime cannot do to a Go program.

**Until then,** keep the database's clock right.

A second reader agrees that no gateway can tell that case from a wrong clock.
