Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestALimitOnLogsInTheWordsOfARateLimitIsNotWaitedOut$'

# After one rate limit, each limit on a range of logs cost 75 s

**Found by** an independent test of the core. The fix of [known-13](known-13.md) caused it, and no release had it.

**How it showed.** A provider says `limit exceeded` for both. After one refusal of a trivial request, `audit --full` of 60 blocks was still running after 100 s.

**Cause.** Words that had once meant a rate limit always did.

**Fix.** A query of logs counts as rate limited only if the node also refuses a trivial request then. The original case passes now.

**Cost.** One more request for each such refusal.
