// Package coordinator carries signed checkpoints to their destination. It is trusted with nothing and
// keeps nothing: all that it knows is read again from the ledgers and the signers after a restart.
//
// For each direction a Courier:
//  1. mirrors the source's outbox, so it knows which checkpoints honest signers will sign (package outbox);
//  2. keeps the signatures that verify against those, and nothing else a signer says (ballot);
//  3. works out the next batch from the cursors, the caps and the limits of a transaction (planner);
//  4. sends it, unless another coordinator is doing the job (duty).
//
// Courier starts no goroutine and reads no clock. Run supplies both.
package coordinator
