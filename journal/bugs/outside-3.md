Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestAHaltAndACutAreReportedByTheSameTwoFacts|TestHealth)$'

# A replica that was cut off with one validator reported a stall

**How it showed.** In a partition, a replica that still reached one validator of each ledger said `stalled`, while transfers took 2
s on the other side.

**Cause.** That validator's old head counted as a sight of the destination, so the wait went on being counted.

**Fix.** That of [api-4](api-4.md): only a head that more than half of the nodes share counts. With one listed node it is
[api-27](api-27.md).

**Test.** It fails when only the node in reach is asked. The partition was played again, with 118 answers `degraded` and none
`stalled`.

**Cost.** As api-4.

**Tried against it.** Nothing more.

**Since then.** Only blocks make the health `stalled`, and the signers are not asked ([api-38](api-38.md)).
