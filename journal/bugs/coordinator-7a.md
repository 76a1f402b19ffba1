Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestAFullCheckpointFitsWithManySignatures$'

# With many signers, a full checkpoint fitted no transaction

**How it showed.** With a threshold of 8, one full checkpoint of burns stopped all releases under the default limits. With over 20, one of deposits stopped all mints.

**Cause.** Gas was set aside for the most attestations that a batch can have.

**Fix.** The Vault's checkpoint is now 360 entries, and can be split. If nothing else fits, a lane goes alone, with gas for its one attestation.

**Test.** Thresholds of 8 and 25, at both ends. The Minter's case of 25 fails without the last step. The original case failed at 7c56a28.

**Cost.** None. Above a threshold of 62, the Minter needs a smaller checkpoint size or a larger `max_tx_gas`, and the coordinator says so.

**Tried against it.** A second reading ran the test and read the fix, and found nothing. It ran no variation.
A further reading ran thresholds of 3, 7, 9, 12, 20, 21, 40 and 64, which passed.
