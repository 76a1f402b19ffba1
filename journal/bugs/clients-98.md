Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestAnEarlierCommandsTransactionDoesNotPassWhateverTheClockSays$'

# Through a node that lagged, `refuse` could still say "done" for an earlier command's transaction

**How it showed.** In a second reading of [clients-97](clients-97.md). With a `--max-head-age` of a day, `refuse` and `allow` were run, and `refuse` again exactly 4,096 s after the first, through a node that had seen neither.
It said "done" and exited 0, and the recipient was allowed.

**Cause.** Only the clock's second, modulo 4,096, set the two transactions apart.

**Fix.** Every call that is not timelocked ends in eight random characters, as a pause does. Only timelocked functions hash their data, and those have a random access list instead ([clients-99](clients-99.md)).

**Test.** That case, which failed without the fix.

**Cost.** A little gas. What `--send` sends is eight bytes longer than what `--calldata` prints.

**Tried against it.** The admin's tests, and the drills.

A second reading, of the code alone, found no call that the bytes can change:

- The contracts use `msg.data` in three ways. The two `timelocked` modifiers hash it, `repair` logs it and is timelocked, and deliveries take its length, which the admin's command never sends.
  None has a fallback function, a multicall, or a sender taken from the end of the data as in ERC-2771. The only assembly that reads calldata is for a delivery's entries.
- Eleven functions are timelocked, and the command builds each call of them with `viewBatch.timelocked`, which always sets `timelock`. No modifier depends on the arguments:
  `lowerCaps` and `setCaps` are two functions, and a mixed change is two calls.
- `schedule` hashes and logs only its `call` argument, whose length is encoded. A change's ID is computed from the data before any bytes are added, and they are added to a copy.
- `proposeReplacement` and `handOver` read their signatures by the encoded length too, so an empty list stays empty. Their digests are of typed values.
- The rest have fixed arguments or none: `pause`, `resume`, `cancel`, `cancelAll`, `acceptAdmin`, `acceptReplacement`, `withdrawReplacement`, `setMonitor`, `setRefused` and `sweepFees`. No contract forwards the data.
- The gas estimate and the search for a refused transaction both use the longer data. No service reads the data of an admin's transaction.
