Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestASendThatHangsOnOneLedgerDelaysNoRetryOnTheOther$'

# While one ledger's node hung on a send, the other ledger's pause was retried only every 15 s

**Found by** an independent test of the fix of [watch-3](watch-3.md).

**How it showed.** Brindle's node lost two pauses, and Ashgrove's hung on every send. The Minter was paused after 31 s, and not 3 s.

**Cause.** A step waited for both sends.

**Fix.** It waits a second. A slower send goes on in the background, on a copy, as a slow read of a head does. It is cancelled once no pause is wanted.

**Cost.** None.
