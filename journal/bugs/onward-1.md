Status: fixed
Test: scripts/forge test --match-test 'testAContractMustNameItsRefundAddress|testAnOnwardDepositNeedsARefundAddress'

# An onward transfer could be refunded to an address that nobody controls

**Found by** [the first review of the new ends](../new-ends-first-review.md). No deployed bridge had this part.

**How it showed.** A smart account that named no refund address got its own address, which on Ashgrove may be nobody's or another's. `depositOnward` took the zero address as it stood.

**Cause.** Zero meant the owner in a burn, whatever the owner was, and had no meaning in a deposit.

**Fix.** A contract must name its refund address, unless it is an EIP-7702 account. The Vault passes over a deposit whose refund address is zero.
