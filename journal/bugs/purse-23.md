Status: fixed
Test: go test ./cmd/trestle -run TestAFillersFeeOfZeroIsRefused

# A filler's fee of zero became five ten-thousandths

**Found by** an independent tester of 0.4.0.

**How it showed.** `--fast --fill-fee-bps 0` exited 0, and the recipient got 899.55 of 900.

**Cause.** Zero stands for the default.

**Fix.** The command and the SDK refuse a zero that is given. In Go and in a gateway's request, zero is still the field left out.
