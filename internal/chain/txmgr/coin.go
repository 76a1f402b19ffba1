package txmgr

import (
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
)

// outOfCoinError matches ErrTooMuchGas, because the account may still afford a smaller transaction.
type outOfCoinError struct{ account common.Address }

func (e outOfCoinError) Error() string {
	return fmt.Sprintf("%s has too little coin to pay for gas; send it more", e.account)
}

func (outOfCoinError) Is(target error) bool { return target == ErrTooMuchGas }

// OutOfCoin returns an error from when a node refuses a transaction for its cost, until a head shows that the account
// could pay for it.
func (s *Sender) OutOfCoin() error {
	if s.unpaidGas == 0 {
		return nil
	}
	return outOfCoinError{s.Address()}
}

// noteBalance takes the account's balance at the head, or nil if it was not read.
func (s *Sender) noteBalance(balance *big.Int) {
	if balance != nil && balance.Cmp(s.Cost(s.unpaidGas)) >= 0 {
		s.unpaidGas = 0
	}
}
