Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKGetsPastWhateverBlocksItsKey$/^cancelled_payment$'

# A replaced payment was still brought back if its node refused it in other words

**How it showed.** Of two stub nodes that still gave a payment by its hash, one held it, and the other refused it with Nethermind's `ReplacementNotAllowed`. The SDK raised its fee, and it was mined. Nothing would be paid twice.

**Cause.** The fix of [sdk-40](sdk-40.md) knew only geth's words for that refusal. By reading, it also left a payment stuck if every node had other words for "already known".

**Fix.** It knows the words of [clients-56](clients-56.md).

**Test.** `remembered_in_other_words` failed before the fix, at its first case.

**Cost.** None.

**Tried against it.** A second reading saw the test fail without the fix, and only read the rest. By reading, a refusal in yet other words counts as a node that is down. The Go client stops at any refusal.

**Since then.** The SDK reads no mempool and never offers an earlier run's transaction ([sdk-69](sdk-69.md)), so the code that had this fault is gone.
