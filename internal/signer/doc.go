// Package signer attests what one operator's own nodes show. It has no peers and takes no requests to sign.
//
// For each direction an Attester, in this order:
//  1. mirrors the source's outbox, checked against the contract's own counts and hashes (package outbox);
//  2. compares that with the Record of what it signed before, and halts if they disagree (judge);
//  3. puts the new record on disk (Store);
//  4. only then signs, and publishes the signatures (Board).
//
// Attester starts no goroutine and reads no clock. Run supplies both.
package signer
