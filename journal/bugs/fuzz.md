Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^FuzzNodeReplies$'

# FuzzNodeReplies failed within seconds

**How it showed.** The fuzzer stopped at the input `"`, so that nodes' replies were in effect not fuzzed.

**Cause.** A reply that is cut short is retried for some seconds, which is right. The target made nine such requests, and the
fuzzer allows an input 10 s.

**Fix.** Each request of the target has a deadline of 100 ms.

**Test.** That input is now a seed, and the target fails any input that takes 10 s. Without the deadlines the seed failed in that
way.

**Cost.** None.

**Tried against it.** A minute of fuzzing ran 4,407 inputs and found nothing.
A second reading ran the seeds, and compared the target with the old one: it makes the same requests and checks.
