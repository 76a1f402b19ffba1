package txmgr

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// Job is an effect that a ledger should come to show. Ensure calls its functions one at a time.
type Job struct {
	// Done reports whether the state at head shows the effect. If it is nil, the effect is that a transaction of the
	// job has succeeded, and the job is Once.
	Done func(ctx context.Context, head ethrpc.Header) (bool, error)
	// Next returns what to send, at a head that lacks the effect. It may be a step towards it, such as an approval.
	Next func(ctx context.Context, head ethrpc.Header) (Call, error)
	// Final, if set, keeps the job going until it returns true. The effect is in block, or before it if the job has a Done.
	Final func(ctx context.Context, head ethrpc.Header, block uint64) (bool, error)

	// Once is for a call that the ledger would run twice. All its transactions have one nonce, so at most one of them
	// runs. It is not sent while a transaction of another program is ahead of it.
	Once bool
	// Nonce, if set, is that nonce, and makes the job Once.
	Nonce *uint64
	// Earlier is the Result.Sent of an earlier Ensure of a Once job. This one carries on from there, with the same nonce.
	Earlier types.Transactions

	Replace Policy
	// IsUrgent lets the fee rise to the maximum on any sign, also in blocks with room and on one node's word. It is for a pause.
	IsUrgent bool
	// MayIdle means that the ledger may make no block until a transaction offers enough. The fee then rises without blocks
	// too, which takes it to the maximum if the ledger has halted.
	MayIdle bool

	// Signed, if set, gets each transaction before it leaves. After an error that transaction is not sent.
	Signed func(*types.Transaction) error
	// Trouble, if set, is told why the job still waits, whenever the reason changes.
	Trouble func(error)
	// Taken, if set, is called whenever a node has taken a transaction, which ends any trouble.
	Taken func()
}

// Call is a transaction without its nonce and fees.
type Call struct {
	To         *common.Address // nil creates a contract
	Value      *big.Int
	Data       []byte
	AccessList types.AccessList
	// Gas is the gas limit. If it is zero, the limit is an estimate, an eighth more, and SpareGas.
	Gas, SpareGas uint64
	// RunGas, in place of those, is the most that the call takes where a byte of data costs 16 gas. The nodes then estimate
	// only what this ledger charges for the data beyond that, and do not run the call.
	RunGas uint64
}

// Policy says when a job may replace a transaction of its key that its Account did not send.
type Policy int

const (
	// ReplaceNever reports a BlockedError instead.
	ReplaceNever Policy = iota
	// ReplaceStuck replaces one that has held the first free nonce for six blocks, and so holds up the job.
	ReplaceStuck
	// ReplaceAtOnce takes the first free nonce without waiting. It is for a Once job that cannot wait, such as a pause.
	ReplaceAtOnce
)

// Result says what Ensure saw and sent. It comes with an error too.
type Result struct {
	// Head is the last block that Ensure looked at. Without an error it shows the effect.
	Head ethrpc.Header
	// Block is the block of the receipt, or else the first head that showed the effect.
	Block uint64
	// Tx and Receipt are those of a Once job's transaction, if it is known to be in a block.
	Tx      common.Hash
	Receipt *ethrpc.Receipt
	// Sent has every transaction that may have reached a node, also those that a node refused.
	Sent types.Transactions
}

var (
	// ErrNonceTaken ends a Once job. A receipt that is late or withheld causes it too, so it does not prove that the call has not run.
	ErrNonceTaken = errors.New("its nonce is used, and the nodes show no receipt for the call")
	// ErrReverted ends a Once job.
	ErrReverted = errors.New("it reverted")
)

// BlockedError means that a transaction which the Account did not send is stuck, and holds up a job. It ends a job that has sent nothing.
type BlockedError struct {
	Account common.Address
	Nonce   uint64
}

func (e *BlockedError) Error() string {
	return fmt.Sprintf("a pending transaction of %s with nonce %d is in the way: speed it up or cancel it in a wallet, or use --replace-pending", e.Account, e.Nonce)
}

// GapError ends a Once job whose transaction waits behind a nonce that nothing holds, as after a reorg. Whatever takes
// that nonce releases the transaction, so the caller must decide.
type GapError struct{ Free, Nonce uint64 }

func (e *GapError) Error() string {
	return fmt.Sprintf("it has nonce %d, and the key's earlier transaction with nonce %d is gone", e.Nonce, e.Free)
}

type stopError struct{ error }

func (e stopError) Unwrap() error { return e.error }

// Stop marks an error that waiting will not cure, so that it ends Ensure.
func Stop(err error) error { return stopError{err} }

// IsStop reports whether an error has been marked by Stop. Ensure marks those of a call that would revert or cannot be paid for.
func IsStop(err error) bool {
	_, is := errors.AsType[stopError](err)
	return is
}

type laterError struct{ error }

func (e laterError) Unwrap() error { return e.error }

// Later marks an error that passes by itself, so that it does not end Ensure even if nothing has been sent.
func Later(err error) error { return laterError{err} }

func isLater(err error) bool {
	_, is := errors.AsType[laterError](err)
	return is
}
