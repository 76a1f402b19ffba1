Status: fixed
Test: go test ./internal/services/coordinator/onward -run TestCheapTransfersDoNotCoverForACostlyOne

# The coordinator paid five times `max_vault_fee_gwei` for a transfer

**Found by** an independent tester of 0.4.0.

**How it showed.** Under a limit of 100,000 gwei, a transfer whose fee was 500,000 went on, because ten small ones shared its call.

**Cause.** The call's whole fee was compared with the limit times its transfers, which bounds only the mean.

**Fix.** The carrier reads the second Vault's terms, and holds back each parcel that has a transfer above the limit. The old check stays, against a Vault that lies about its terms.

**Cost.** Three more round trips for a call that has a fee.
