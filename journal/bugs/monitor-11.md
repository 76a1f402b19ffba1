Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestScaleStartOnAYearOfEarlyDeliveries$'

# The review of early deliveries made more requests in a step than its limit

**How it showed.** On a history whose deliveries were all early, one step made 126 requests, where 100 are allowed.

**Cause.** The review asks twice for what looks early. The test of that limit had been given a history in which nothing does.

**Fix.** A step reviews half as many deliveries while it asks twice.

**Test.** It uses the former history, with the same limits, and failed with 126.

**Cost.** Deliveries that look early take twice as many steps to review.

**Tried against it.** A second reading only read the fix, and found nothing.
