Status: fixed
Test: go test ./internal/services/gateway/... -count 1 -run 'KnowsEveryKeyThatEverPaid|ALostOneWithItsTag|ATagWithoutATail|Schema2'

# After a recovery, a request could be paid again, or a new one never

**How it showed.** The runbook listed it. A request was paid again if it was older than the look-back, came after the retention or had another body. A new key that shared 32 bits with a lost one was taken for paid.

**Cause.** The recovery read part of the chain, dropped what it found after the retention, and matched a short tag together with the body.

**Fix.** It reads to the database's last batch, or else to the first, and keeps what it finds. `--look-back` is gone. Batches log 63 bits of each key, which needs no change of the contracts.
A found key with another body gets 409. After a recovery, an expired order is accepted, and the ledger decides whether it was paid.

**What cannot be fixed.** The ledger has only 32 bits of the keys that 530cbd75 accepted. A retry and a new key with the same tag and body are alike in all that is left.
Such a request counts as a retry for one retention after the recovery, and then gets a 409 that names the old payment.

**Test.** With short tags, a new key that shares one is reported paid, and its recipient lacks the dollar. The older tests asserted the look-back and the pruning, and are replaced.
Another test ends the payments of a database that 530cbd75's code wrote, loses it, and recovers them under their old IDs. This bug was not played on the old binary.

**Cost.** Four more bytes of calldata and log for each payment, which doubles the tag's 160 gas, by calculation. Recovering an empty database needs all of the treasury's logs, and a row for each payment.
