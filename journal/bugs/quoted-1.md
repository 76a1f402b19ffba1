Status: fixed
Test: go test ./internal/services/gateway/store -run TestAKeyThatSchema12RefusedCanBeRepeatedInQuotes

# A key that 0.3.0 had refused stopped the gateway as corrupt, if it was repeated in its other spelling

It was found by reading every place that can say "corrupt", and the test then showed it. A key and the same key in quotes name one payment.

**Cause.** The first repeat gave its own spelling a spare record, although the refusal is stored under the other. The second found a spare with no refusal.

**Fix.** The spare goes where the refusal is. A spare under either spelling is explained by a refusal under either, which covers what 0.4.0 has written.
