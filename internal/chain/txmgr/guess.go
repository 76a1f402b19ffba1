package txmgr

import (
	"cmp"
	"fmt"
	"math"

	"github.com/ethereum/go-ethereum/core/types"
)

// guess tests whether a refusal in unknown words is due to a transaction's size. That covers every limit that less gas
// cures: on gas, on bytes, on a transaction's fee and on the balance. Fees stay as they are.
type guess struct {
	gas     uint64 // the most to try, or zero for no limit
	refused uint64 // the gas of the last transaction that was refused at this head, or zero
	rest    int    // how many more refusals at this head to take as they are
	// lifted is the limit that seemed to cure a refusal, while it is tried whether that has passed by itself.
	lifted      uint64
	isConfirmed bool
}

// restAfterWrongGuess spares a node that has refused the caller's smallest transaction too. It is a count, because an idle
// ledger makes no next head.
const restAfterWrongGuess = 20

// atNextHead doubles the limit, so that a wrong guess is soon forgotten.
func (g guess) atNextHead() guess {
	if g.gas > math.MaxUint32 {
		return guess{}
	}
	return guess{gas: 2 * cmp.Or(g.gas, g.lifted)}
}

// accepted follows a transaction with that much gas. A node that was only busy also takes the smaller one, so a limit
// stands only once a second refusal has confirmed it.
func (g guess) accepted(gas uint64) guess {
	switch {
	case g.refused != 0 && !g.isConfirmed:
		return guess{lifted: g.gas}
	case g.lifted != 0 && gas > 2*g.lifted:
		return guess{}
	}
	return g
}

// explain returns the error for a refusal in unknown words. It matches ErrTooMuchGas if a smaller transaction is worth a try.
func (s *Sender) explain(tx *types.Transaction, refusal error) error {
	gas, old := tx.Gas(), s.offers[tx.Nonce()]
	switch {
	case s.guess.lifted != 0 && gas > s.guess.lifted:
		s.guess = guess{gas: s.guess.lifted, refused: gas, isConfirmed: true}
		return fmt.Errorf("send from %s: %w", s.Address(), maybeTooLargeError{refusal})
	case tx.Nonce() > s.included: // Once it is first, a refusal says more.
		return fmt.Errorf("send from %s, behind %d pending transactions, which may be all that the node holds for an account: %w",
			s.Address(), tx.Nonce()-s.included, refusal)
	case s.guess.rest > 0:
		s.guess.rest--
	case len(tx.Data()) == 0 || old != nil && old.Gas() >= gas:
	case s.guess.refused != 0 && gas >= s.guess.refused:
		s.guess = guess{rest: restAfterWrongGuess}
	default:
		s.guess = guess{gas: gas / 2, refused: gas}
		return fmt.Errorf("send from %s: %w", s.Address(), maybeTooLargeError{refusal})
	}
	return fmt.Errorf("send from %s: %w", s.Address(), refusal)
}

// maybeTooLargeError matches ErrTooMuchGas, but keeps the node's words, since the size is only a guess.
type maybeTooLargeError struct{ error }

func (e maybeTooLargeError) Unwrap() []error { return []error{e.error, ErrTooMuchGas} }
