Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestTheTipStaysLevelInBlocksThatAreTooSmall$'

# While blocks stayed too small for the traffic, two coordinators' tips crept up

**How it showed.** In a model whose blocks hold five sixths of the releases, the tip rose by an eighth in every other block, without end but `max_fee_gwei`.

**Cause.** A standby cannot tell that backlog from a slow rival's, so both sent. When one had delivered the other's batches, the other replaced them, and a node wants more for any replacement.

**Fix.** That of [coordinator-18](coordinator-18.md). The one that is left out cancels its batches, and its next attempt has new nonces, at the going tip. The standby does not rest, so a slow rival is still found out.

**Test.** It was an expected failure, and passes.

**Cost.** While the backlog lasts, the standby tries again in every other block, and pays for an empty transaction in place of each batch.

**Tried against it.** 80 blocks that hold five sixths and eleven twelfths, at two distances. The tip stayed under 1.7 gwei, where it had reached 49 to 82, and 96% of the space or more was used. In far smaller blocks
they still outbid each other ([coordinator-24](coordinator-24.md)).
A second reading shrank the blocks under two running coordinators, whose tips stayed at 1.7 gwei. A stranger could pass for the twin ([coordinator-27](coordinator-27.md)).
