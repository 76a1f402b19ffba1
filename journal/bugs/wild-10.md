Status: fixed
Test: go test -C lab -tags deploy ./release -run TestAChartRefusesWhatIsUnsafeInAPod

# A drain waited for ever for pods that were not ready

**Found by** an independent tester of 0.4.0.

**How it showed.** While a ledger was halted, Kubernetes answered 429 to the eviction of each service's pod.

**Cause.** By default, it evicts an unready pod only while the disruption budget is met.

**Fix.** The budget has `unhealthyPodEvictionPolicy: AlwaysAllow`, unless `maxUnavailable` is 0.

**Cost.** A drain of several nodes can take all of a service's unready pods at once.
