// Package signer attests what one operator's own nodes show. It has no peers and accepts no signing requests.
//
// For each direction an Attester, in this order:
//  1. works out what is final from the outbox's state at the source's newest blocks (window);
//  2. compares that with the Record of what it signed before, and halts if they disagree (checkRecord);
//  3. puts the new record on disk (Store);
//  4. only then signs, and publishes the signatures (Feed).
//
// Height checkpoints come from those states alone. Lane checkpoints need positions inside blocks, which ReadLogs finds
// ahead of time (laneFinder). The signer holds no entries.
//
// Under a finality tag, it signs the tagged block and the last two multiples of each power of two below it, so that signers
// whose nodes report different tags still share a recent block.
//
// Attester starts no goroutine and reads no clock. Run supplies both.
package signer
