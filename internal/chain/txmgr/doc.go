// Package txmgr is the transaction manager: it assigns an account's nonces, and sets and raises its gas fees.
//
// A program that waits for a call calls Ensure, which sends until the ledger shows the effect. A service that decides at
// each block what to send steps a Sender. Both use the arithmetic of fees.go. Neither raises a fee because of a refusal,
// unless the node says "underpriced". After a refusal in unknown words, both try again at the same fee, and a Sender asks
// for a smaller transaction.
//
// Nothing is stored on disk. Nonces are read from the ledger.
package txmgr
