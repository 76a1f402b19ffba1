Status: fixed
Test: go test ./internal/engine/sending -run ContractsOfBothLedgers

# The command and the gateway pay the source's Governance and References

**Found by** a second independent test of the clients.

**How it showed.** A deposit to the address of Ashgrove's Governance was minted on Brindle, where it has no code and no key.

**Cause.** The client compared a recipient only with the destination's contracts.

**Fix.** That of [pay-13](pay-13.md). An instant payment, which does not read Ashgrove, uses the addresses that its client last read there.

**Cost.** None.
