package client

import (
	"errors"
	"fmt"
	"strings"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/transfer"
)

var (
	// ErrRefused means that the call sent nothing, for the reason given with it. An earlier attempt may still be in the mempool.
	ErrRefused = errors.New("nothing was sent")

	// ErrUnconfirmed means that a transaction was submitted to a node, and may or may not be included.
	ErrUnconfirmed = errors.New("a transaction was sent, and may still go through")

	// ErrUnknown means that the nodes show no such transfer. An *UnknownError matches it, and says up to which blocks.
	ErrUnknown = errors.New("no such transfer")

	// ErrCannotTell means that the nodes are behind, disagree or cannot be reached. Ask again, or list other nodes.
	ErrCannotTell = ethrpc.ErrCannotTell

	// ErrReorged means that a reorg removed a transaction from the ledger, and the nodes no longer show it.
	ErrReorged = errors.New("a reorg undid the transaction; its order may still be paid, so retry only with the same reference")

	// ErrStaleAuthorization comes with ErrRefused or ErrUnconfirmed. The order is unpaid, and must be signed again.
	ErrStaleAuthorization = errors.New("the sender has sent a batch since it signed, so it must authorize the order again")

	// ErrFailingAuthorization comes with ErrUnconfirmed. Each further Submit would cost the sponsor more gas.
	ErrFailingAuthorization = errors.New("the authorization passes a simulation and keeps failing in blocks, at the sponsor's cost, so do not submit it again")
)

// UnknownError is the answer that there is no such transfer up to some blocks. It says nothing of later ones.
type UnknownError struct {
	AsOf transfer.AsOf

	blocks, detail string
	isFinal        bool
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("%s up to %s. %s", ErrUnknown, e.blocks, e.detail)
}

// Is makes errors.Is match ErrUnknown.
func (*UnknownError) Is(target error) bool { return target == ErrUnknown }

func refuse(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrRefused, fmt.Errorf(format, args...))
}

// refusedAgain rewords the refusal of a retry, for which "nothing was sent" would be untrue.
func refusedAgain(refusal error) error {
	for _, reason := range []error{ErrStaleAuthorization, ErrFailingAuthorization} {
		if errors.Is(refusal, reason) {
			return fmt.Errorf("%w, but %w", ErrUnconfirmed, reason)
		}
	}
	return fmt.Errorf("%w, but cannot be sent again now: %s", ErrUnconfirmed, reasonOf(refusal))
}

func refusedAfterApproval(refusal error) error {
	return fmt.Errorf("an approval was sent, but the payment cannot be: %s", reasonOf(refusal))
}

// doubted rewords a refusal that rests on nodes which may be out of date.
func doubted(err, doubt error) error {
	if doubt == nil || !errors.Is(err, ErrRefused) {
		return err
	}
	return fmt.Errorf("%w\nAs far as the nodes show, %s", doubt, reasonOf(err))
}

func reasonOf(refusal error) string {
	return strings.TrimPrefix(refusal.Error(), ErrRefused.Error()+": ")
}
