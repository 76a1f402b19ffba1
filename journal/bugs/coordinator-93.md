Status: open
Test: go test ./internal/services/coordinator -count 1 -run '^TestALateTipCountsIfALiarAloneAnswersItsRepeat$'

# A liar that alone answers the repeat of a rereading hides a late tip

**How it shows.** In the model, most nodes lagged, a crowd came, and three rereadings in ten gave zero, as from a liar that has the only say ([coordinator-91](coordinator-91.md)).
With lags of 5 and 7 s, releases were late in 8 of 48 cases and waited up to 36 s. Before the fix of [coordinator-90](coordinator-90.md), 2 were late, by as much. With a lag of 1.5 s none was.

**Cause.** The lower of two readings counts, so the liar has two chances to spoil a rereading, and a long lag leaves only one or two that show the crowd.

**Why it is open.** To undo coordinator-90 lets the same liar, with one such reading and no lag, make a coordinator pay `max_fee_gwei` for many blocks. This costs one block. A fix of coordinator-91 would end both, but the two that were tried there failed.

**Until then.** Replace nodes that lag or lie.

**Test.** A lag of 7 s, and zero for the repeat, which is expected to fail.

**Tried since.** [The smaller policy](../simple-fees.md) reads the median every second and takes the middle of the last three readings. This case then waits 23 s. That policy was not kept, and the rule was not tried by itself.
