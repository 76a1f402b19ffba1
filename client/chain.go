package client

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// LinkHash names the end of a sender's chain of batches on one ledger. It is zero before the first.
type LinkHash [24]byte

// Link is a place in a sender's chain of batches. The ledger runs a linked batch only straight after the one that it names,
// so of all the transactions that name one Previous, at most one runs.
type Link struct {
	Previous LinkHash
	ID       common.Hash // random, and never zero
}

// Hash is the end of the chain once the link has run.
func (l Link) Hash() LinkHash {
	return LinkHash(crypto.Keccak256(common.RightPadBytes(l.Previous[:], common.HashLength), l.ID[:]))
}

// Tag is logged with a payment of a linked batch, so that a sender who has lost its records can recognise the payment.
type Tag [4]byte
