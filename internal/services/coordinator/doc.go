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
// Relayer starts no goroutine and reads no clock. A Driver supplies both.
package coordinator
