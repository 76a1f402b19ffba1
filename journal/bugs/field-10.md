Status: fixed
Test: go test ./internal/plumbing/database -run TestBehindPgpoolAProgramConnectsAndReadsWhatItWrote

# Behind Pgpool-II, most starts fail with "read only connection"

**Found by** an independent test with Pgpool-II 4.3 and its default load balancing. Seven of eight starts of the API failed, and six of eight doctors said FAULT.

**Cause.** A new connection checks that its host takes writes, with `SHOW transaction_read_only`. Pgpool-II gives that to a standby.

**Tried.**

| Option | Result |
| --- | --- |
| No check where the URL has one host | Not built. A reader would then connect again to a lone host that has been demoted, and give old answers |
| The same `SHOW`, with Pgpool-II's comment `/*NO LOAD BALANCE*/` | Still goes to the standby |
| That comment on `SELECT current_setting(…)` | Goes to the primary. Chosen |

**A second fault was behind it.** Once it could connect, a reader's transaction went to the standby too, and did not see what the program had just committed. The index assumes that it does.
Readers' transactions are now `SERIALIZABLE, READ ONLY`, in the index and in the gateway. A standby refuses that level, and so Pgpool-II keeps it on the primary. No writer uses the level, so no reader can conflict with one.

**Test.** It runs the real Pgpool-II before a standby that lags by an hour, and fails without either change.
