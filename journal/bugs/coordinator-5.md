Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestABatchSentNearAFeeLimitDoesNotStick$'

# A batch sent at a fee limit could never be replaced

**How it showed.** With the base fee at half of `max_fee_gwei`, a batch went out with the highest max fee and the usual tip. When tips then rose from 1 to 3 gwei, nothing
was released again. The same happened under geth's fee cap, at a base fee of only 28 gwei, to a checkpoint of deposits, which cannot be made smaller.

**Cause.** A node takes a replacement only if both prices rise by a tenth, and the max fee could not.

**Fix.** The max fee stays under two thirds of the lower limit while the base fee allows, and a replacement adds an eighth. An offer that could never be replaced has the highest
tip. Just below geth's usual cap, the sender first offers a little more, to learn whether the node has it.

**Test.** Five cases, the original first. They fail when the max fee may go to the limit with a small tip.

**Cost.** Within a fifth of a limit, or after three or four replacements near one, a batch pays all that the limit allows.

**Tried against it.** A second reading replaced one nonce until it tipped the whole limit, at eight base fees and three sizes. Under 500 gwei, that takes 43 replacements at a base fee of 1 gwei, 21 at 20 and 7 at 100. A full batch under geth's cap
gets there after 25, and after only 3 at a base fee of 20 gwei, where it then pays three times the market rate. Reading the callers, the admin's and `deploy` included, showed no way for a stranger to force that without keeping the transaction out of as many blocks.
