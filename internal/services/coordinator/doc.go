// Package coordinator is the relayer service: it delivers signed checkpoints to their destination. It is untrusted and
// stateless, and reads everything again from the ledgers and the signers after a restart.
//
// For each direction a Relayer:
//  1. holds a bounded number of the source's entries after each of the inbox's cursors (window);
//  2. collects signatures until enough signers have signed the same checkpoint (signaturePool);
//  3. asks the destination what those entries will cost (appraiser);
//  4. works out the next batch from the cursors, the caps, the Slot and the limits of a transaction (planner, load);
//  5. sends it when its block is near (timing), unless another coordinator is doing the job (failover).
//
// These rules shape those steps, and the files named give the numbers:
//   - No batch waits for an estimate. Entries are priced by simulation before they are final, and receipts correct the
//     prices (appraise.go, gas.go).
//   - Each delivery to the Vault pays for its signatures and for a transfer to every recipient, so releases are gathered
//     until just before the next block is due (timing.go).
//   - The lanes share each transaction, so that one lane's backlog or cap delays no other (plan.go).
//   - A fee only buys a place ahead of others. It rises when a batch is outbid, and stops rising when blocks have room
//     (bidding.go, crowd.go).
//   - A coordinator gives way to a rival that does the whole job, and takes over from one that does less (failover.go,
//     standby.go).
//
// Memory and the cost of a step do not depend on the size of a block, the length of a backlog or the bridge's age.
//
// Relayer starts no goroutine and reads no clock. A Driver supplies both.
package coordinator
