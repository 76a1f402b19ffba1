Status: fixed
Test: make check-promises STORIES=theft

# The outside check expects a replica to have indexed a forged delivery

**Found by** the outside check. In `theft`, a replica was asked about the thief's delivery during the pause, and answered 503 because its `node_rate` was spent.

**Cause.** The judge. It allows that 503 only for a hash that the index lacks, and took an entry for forged only if no order had its amount.
This delivery also held two true transfers, both under wrong numbers and one to the thief. [The API](../../docs/api.md) leaves forged entries out, so the index rightly lacked the hash.
The recorded questions had spent the rate, by the judge's own count.

**Fix.** An entry of a thief's transaction is forged unless the source has that amount and recipient at that number. The rate must still have been spent.
The record then passes, without being played again, and the judge still notices a `node_rate` that is blamed for what the index has. A second reading found it as narrow as docs/api.md.
