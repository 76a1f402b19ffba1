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

	// ErrNonceTaken means that a batch cannot be sent, because its nonce went to another transaction or to
	// one that reverted. A reorg could still change that, so let it become final before starting anew.
	ErrNonceTaken = errors.New("the batch's nonce is used, and the ledger's logs do not show the batch")
)

func refuse(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrRefused, fmt.Errorf(format, args...))
}

// refusedAgain rewords the refusal of a second attempt, of which "nothing was sent" would be untrue.
func refusedAgain(refusal error) error {
	return fmt.Errorf("%w, but cannot be sent again now: %s", ErrUnconfirmed, reasonOf(refusal))
}

// reasonOf is an error's text, without any claim that nothing was sent.
func reasonOf(err error) string { return strings.TrimPrefix(err.Error(), ErrRefused.Error()+": ") }
