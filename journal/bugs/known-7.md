Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestATheftFromAHaltedSourceIsPausedWithTheDefaultSettings|TestAStuckNodeDoesNotUndoTheResumeAfterItsPause)$'

# By default, a halted source gave a thief the whole of the caps

**Found by** a review of SECURITY.md.

**How it showed.** With either source halted for over a minute, three keys took 1,500,000 of a daily cap of 10,000,000, and nothing was paused. That was seen with the real contracts on in-memory chains, and not on separate processes.

**Cause.** Only a later block of the source proves a forgery, and `max_unverified` was off by default.

**Fix.** Once the source's node has answered with one head for `max_head_age`, the monitor pauses if the inbox has consumed 4% of its daily cap beyond all that the source had sent.
In a true halt no honest delivery counts. One burst bucket was considered as the limit. It would hardly lower the worst loss, since the first minute already lets 72,000,000 out of the Vault.

**Test.** The first test fails on 530cbd75 for both ledgers.

**Cost.** A lone node that answers but is cut off from its peers shows the monitor exactly what a halt and a theft do, so no rule can pause for one and not the other.
Behind such a node an honest bridge is now paused after 4% of a daily cap, about 7 minutes of peak with the default caps. A resume ends that without a cure.
Two older tests keep a node still for 3 and 12 minutes under a cap of 10,000,000: `TestAWindDownPausesNothing` and `TestMonitorThatFallsBehindSaysSo`. Those cases now set `max_unverified`.
A source whose node was unreachable still left only the caps, until [unreachable-source](unreachable-source.md).
