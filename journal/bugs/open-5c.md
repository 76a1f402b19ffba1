Status: fixed
Test: go test ./internal/services/gateway/recovery ./internal/services/gateway/intake ./client/payments -run 'TestARefusalOfTheLastMoments|TestARefusalIsGivenOnly|TestPendingRefusals'

# A refusal that no block had logged yet was lost with the database

**What it took.** The database loses commits that it had confirmed. A key was refused in the last two or three seconds before that, or the last two minutes if the treasury could not send.
Its caller pays under a new key, and the refused request comes again from a proxy. Both were paid. [open-5b](open-5b.md) had cut the window to those seconds, and a second reading found that the rest could be fixed.

**Fix.** A caller is told only once the refusal's note is as deep as a transfer of its amount waits, as for a failure. The key is refused from the first commit, and until then it gets 503 `refusal_pending`, which names the cause and promises nothing.

| The objection was | The answer |
| --- | --- |
| It takes 3 to 12 blocks, and a client gives an attempt 5 s | A request for one payment waits for up to 4 s, and is then repeated like any other 503 |
| One refused row would hold up its whole batch | A batch does not wait. Its other rows are acknowledged at once, and both clients ask about the pending rows after their last part |
| A first refusal would arrive as a `repeat`, on which a payroll takes its next key, without end | The row records whether a caller has been told. The first answer is never a `repeat` |

**Not chosen.** Taking such a request and failing it is also right, but every caller would learn of a limit from a later status. Skipping the wait under a synchronous standby would leave the hole open for a restored backup.

**Test.** The first was an expected failure, in which a cut-off gateway refused at once. It now demands that such a gateway refuses nothing, accepts nothing under that key, and that the first refusal which it gives outlives the database.

**Cost.** A refusal that is stored takes some blocks of Brindle, and none is given while that ledger is down. Malformed requests, conflicts and full queues are answered at once, as before.
