Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestABridgeMovesWhateverStateItIsIn$'

# A resume was refused while the dollars were split between two Vaults

**How it showed.** In a second reading of [contracts-11](contracts-11.md). With the Vault half-way through its handover and the Minter paused, `trestle admin resume` said that the
Vault needed millions that it had only just been given, and went on saying so. A paused Minter cannot hand over.

**Cause.** The check that the backing is final read only the retired Vault's balance in the earlier blocks.

**Fix.** In a block where the Vault is retired, it adds the successor's balance.

**Test.** That case. It failed without the fix.

**Cost.** None.

**Tried against it.** The test also takes a millionth of a dollar from the successor and refills it, and the resume must wait until the refill is final.
A second reading, of the change alone, found nothing. A further one ran resumes and repairs half-way through a move, and found [recovery-53](recovery-53.md) in the
same check, once the successor has opened, and [recovery-50](recovery-50.md) to [recovery-55](recovery-55.md) beside it.

**Since then.** A move no longer splits the money, the debts or the inboxes between two deployments, so this state cannot arise. The test robs a bridge before, between and after the handovers,
repairs it at each later step, and demands the exact shortfall and every transfer carried out once.
