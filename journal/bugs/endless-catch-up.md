Status: fixed
Test: go test ./internal/services/api -count 1 -run TestAReplicaThatCannotCatchUpThroughALoadBalancerSaysWhatToDo

# A replica that needed `#one-node` said only that it was catching up

**Found by** an independent test of [known-4](known-4.md)'s fix. An API replica and a gateway of 47ddc915 were killed with payments under way, and replaced 285 blocks later with the same files. A proxy hid EIP-2935.

**How it showed.** The replica would never catch up, but `/readyz`, `/v1/status` and every 503 said "it is catching up". Only its log and the doctor named the cause.

**Fix.** It keeps its indexer's last error, and names the remedy in all three, as it does for a bridge that has moved.

**Test.** It fails without the fix.

**The rest of that test.** The gateway was not ready, and pointed to its log, which had the remedy. So did the client's commands and the audit. With `#one-node`, both services caught up, and every payment succeeded.
A gateway with nothing under way needed no declaration, after 290 idle blocks or after a restart.
