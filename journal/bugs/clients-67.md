Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestAnUrgentCallDoesNotWaitForTheReceiptOfARefusedOne$'

# A cancellation or a pause waited six blocks after "nonce too low"

**How it showed.** In a second reading of [clients-65](clients-65.md), whose fix caused it, before that was released. Another transaction of the key took the nonce.
With 1 s blocks, `cancel` and `cancel-all` sent again 5 s after the refusal, where they had taken 250 ms. So did a `pause` that had lost one nonce and was refused with the next, where it had taken at most 3 s.
Six blocks are 72 s on Ashgrove.

**Cause.** That fix exempted only `pause`, and only its first transaction.

**Fix.** It is narrowed. A pause, a cancellation and the transaction that does nothing, for which a cancellation may wait, are sent as they were before it.

**Test.** Each of the three commands is refused with its first nonce, or with its second. Five of the six cases failed without the fix. All pass with the sender from before clients-65.

**Cost.** If a node takes such a call, answers `nonce too low`, and is late with the receipt, the call is tried again at once. `pause` and `cancel-all` are then made twice,
and `cancel` exits 1 with `NotScheduled` although it went through. Since the fix of [clients-66](clients-66.md), the node must withhold the block too ([clients-88](clients-88.md)).

**Tried against it.** Those three cases, and the drill of a stolen admin.
In a second reading, five cases failed with the fix taken out. Each of the three commands then lost from one to five nonces, in every order of refused and accepted, and seven that were all refused.
Each was also refused for a nonce that it had taken itself. In all 192 cases the call was made once and reported. In 72 that took longer than the tests' usual wait, and in as many with the sender from before clients-65.
Nothing new was found. By reading, `withdraw` and the lowering of `caps` still wait the six blocks.
