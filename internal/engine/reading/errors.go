package reading

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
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

	// ErrTooLarge means that the nodes take no transaction as large as a batch. Send its orders in smaller ones.
	ErrTooLarge = errors.New("the batch is too large for one transaction of this ledger")

	// ErrMoved means that the deployment file is out of date.
	ErrMoved = bridge.ErrMoved

	// ErrVersion1 means that a transaction belongs to the bridge that this one took over, whose logs do not show how it ended.
	ErrVersion1 = errors.New("went through the bridge of version 1, and this client cannot follow it")

	// ErrStaleAuthorization comes with ErrRefused or ErrUnconfirmed. The ledger shows the order unpaid, and takes it only if it is signed again.
	ErrStaleAuthorization = errors.New("the bridge has moved or been repaired since the sender signed, so it must authorize the order again")

	// ErrFailingAuthorization comes with ErrUnconfirmed. Each further Submit would cost the sponsor more gas.
	ErrFailingAuthorization = errors.New("the authorization passes a simulation and keeps failing in blocks, at the sponsor's cost, so do not submit it again")
)

// UnknownError is the answer that there is no such transfer up to some blocks. It says nothing of later ones.
type UnknownError struct {
	AsOf transfer.AsOf
	// Ran is set if the transaction succeeded, and is no transfer. A gateway's instant payment is such a transaction.
	Ran *Ran

	Blocks, Detail string
	IsFinal        bool
}

// Ran places a transaction that succeeded.
type Ran struct {
	Ledger string `json:"ledger"` // ashgrove or brindle
	Block  uint64 `json:"block"`
	Final  bool   `json:"final"` // No reorg is expected to replace that block.
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("%s up to %s. %s", ErrUnknown, e.Blocks, e.Detail)
}

// Is makes errors.Is match ErrUnknown.
func (*UnknownError) Is(target error) bool { return target == ErrUnknown }

// UsedError names the references that keep a call from paying. It matches ErrUsed, and ErrConflict, ErrCancelled or
// ErrExpired if any of them is so. It comes with ErrRefused only if all of those uses are final.
type UsedError struct{ Uses []Use }

// These match a *UsedError.
var (
	ErrUsed      = errors.New("a reference has been used")
	ErrConflict  = errors.New("a reference has paid another recipient or amount")
	ErrCancelled = errors.New("a reference has been cancelled")
	ErrExpired   = errors.New("a number is behind its window")
)

func (e *UsedError) Error() string {
	const mostNamed = 20
	var parts []string
	for _, use := range e.Uses[:min(len(e.Uses), mostNamed)] {
		parts = append(parts, use.String())
	}
	if len(e.Uses) > mostNamed {
		parts = append(parts, fmt.Sprintf("%d more are used", len(e.Uses)-mostNamed))
	}
	return strings.Join(parts, "; ")
}

// Is makes errors.Is match the kinds of use.
func (e *UsedError) Is(target error) bool {
	return target == ErrUsed || slices.ContainsFunc(e.Uses, func(use Use) bool {
		return target == ErrConflict && use.Conflict || target == ErrCancelled && use.State == Cancelled || target == ErrExpired && use.State == Expired
	})
}

// ErrNotFinal comes with a *UsedError whose uses a reorg can still undo.
var ErrNotFinal = errors.New("which is not final yet")

// Refusal is ErrRefused with its reason.
type Refusal struct{ Reason error }

func (r Refusal) Error() string { return fmt.Sprintf("%s: %s", ErrRefused, r.Reason) }

func (r Refusal) Unwrap() []error { return []error{ErrRefused, r.Reason} }

// Refuse returns ErrRefused with a reason.
func Refuse(format string, args ...any) error { return Refusal{fmt.Errorf(format, args...)} }

// ReasonOf returns an error without its claim that nothing was sent.
func ReasonOf(err error) error {
	if r, is := errors.AsType[Refusal](err); is {
		return r.Reason
	}
	return err
}

// Doubted rewords a refusal that rests on nodes which may be out of date.
func Doubted(err, doubt error) error {
	if doubt == nil || !errors.Is(err, ErrRefused) {
		return err
	}
	return fmt.Errorf("%w\nAs far as the nodes show, %s", doubt, ReasonOf(err).Error())
}
