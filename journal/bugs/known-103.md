Status: fixed
Test: go test ./internal/services/gateway/store -run 'TestAPromotedStandbyThatWasNotSynchronousIsNoticed|TestEachRiskStopsAcknowledgementsUnlessThereIsOneDisk'

# The gateway acknowledged payments that only one disk had, and only the doctor objected

**Found by** the review of 0.4.0, which also saw that the test of this loss had been deleted ([noticing-a-loss](../noticing-a-loss.md)).

**How it showed.** On PostgreSQL with no synchronous standby, a failover while the replicas restarted lost acknowledged payments, and the gateway was ready.

**Cause.** The server's settings were read only by `trestle doctor`.

**Fix.** Every commit reads them, in the same round trip, and fails if there is no synchronous standby, or `fsync`, `full_page_writes` or checksums are off.
`one_disk = true` in the gateway's file accepts that, as `data_dir` does. The deleted test is back with the same steps. It passes if the loss is noticed, as in 0.3.0, or the payment was not acknowledged, as now.

A second reader found that PostgreSQL begins to wait for a newly named standby only when its checkpointer has read the setting. So a commit also fails if no named standby is connected after it.
With one connected and the checkpointer still held up, a commit can be acknowledged before the standby has it.

**Not chosen.** A check at the start misses a standby that is given up later. An alarm at each new timeline was 0.3.0's way, and [took a restart for a loss](field-3.md).

**Cost.** A gateway on one PostgreSQL server must say so before it is upgraded. Until then, a new replica migrates nothing. After a promotion by hand, it waits for a new standby or for that setting.
Fault scripts that point a replica at a lone server of their own need that one line in their copy. With `one_disk`, [the limit of one disk](ops-4b.md) stays.
