Status: fixed
Test: go test ./internal/services/gateway/intake -run TestReadsBeyondTheirShareOfTheDatabaseAreRefused

# A `read` key's lists slow instant payments

**Found by** an independent test of the gateway's guards. Beside lists on 3,000 connections, an instant payment took 42 s.

**Cause.** The leader waited for the database's readers in one crowd with all requests.

**Fix.** A replica runs three lists, two statements and eight small reads at a time. Others wait outside the pool, and get 503 after 4 s.

The test fails without the fix. In the case that first showed it, the slowest payment now took 1 s.
