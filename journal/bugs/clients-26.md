Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^TestRelayCancelsNoPaymentOnAStalledSource$'

# `relay` cancelled a payment of its key on a source that had stalled

**How it showed.** The source made no block for 30 s, with a payment of the key in its mempool from before `relay` started. `relay`
replaced it with an empty transaction.

**Cause.** The relayer that has an idle source make blocks ([clients-19](clients-19.md)) takes its account for its own, and outbids
whatever holds the next nonce. But the source is where that key pays.

**Fix.** That relayer asks every node for the account's pending nonce, and sends only if its own is free.

**Test.** Before the fix, the payment was in no block.

**Cost.** If the key's waiting transaction pays too little to get a block, an idle source stays idle until that is sped up.

**Tried against it.** The idle source of clients-19 is still woken. By reading, the relayer that delivers does replace what the key has
waiting on the destination, as it must for an earlier run's batch. The manual asks for a key that sends nothing else meanwhile.
A second reading reran the test and read the fix, and found nothing.
