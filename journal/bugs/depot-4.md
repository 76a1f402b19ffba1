Status: fixed
Test: go test ./internal/services/gateway/intake -run TestAStoredKeyIsAnsweredThoughItsReferenceIsNoLongerClean

# After the upgrade, the repeat of a paid request got 400

**Found by** an independent test of the operator's tools. Its reference had a character that only this release refuses. The message's advice led to a second payment.

**Cause.** References were checked before the key was looked up.

**Fix.** That check now refuses only a new key. It spares a key that a recovery has found, or that 530cbd75 has pruned. No other check of a request's fields has become stricter.

**Test.** It fails without the fix. The original case now passes.

**Cost.** Such a refusal needs the database.
