package client

import (
	"errors"
	"fmt"
	"strings"
)

var (
	// ErrRefused means that the call sent nothing, for the reason given with it. It says nothing of earlier calls.
	ErrRefused = errors.New("nothing was sent")

	// ErrUnconfirmed means that a transaction was handed to a node, and may or may not be included.
	ErrUnconfirmed = errors.New("a transaction was sent, and may still go through")

	// ErrUnknown means that the nodes have no such transfer, in a block or waiting for one.
	ErrUnknown = errors.New("no such transfer")

	// ErrReorged means that a reorg took a transaction off the ledger, and no node holds it any longer.
	ErrReorged = errors.New("a reorg undid the transaction, so the money is still the sender's")

	// ErrNonceTaken means that a batch cannot be sent, because its nonce went to a transaction that left no
	// trace of it. A reorg could still change that, so let that transaction become final before starting anew.
	ErrNonceTaken = errors.New("another transaction has used the batch's nonce")
)

func refuse(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrRefused, fmt.Errorf(format, args...))
}

// refusedAgain rewords the refusal of a second attempt, of which "nothing was sent" would be untrue.
func refusedAgain(refusal error) error {
	reason := strings.TrimPrefix(refusal.Error(), ErrRefused.Error()+": ")
	return fmt.Errorf("%w, but cannot be sent again now: %s", ErrUnconfirmed, reason)
}
