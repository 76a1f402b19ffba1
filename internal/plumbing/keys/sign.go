package keys

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
)

// Parallel is a key that makes several signatures in the time of one.
type Parallel interface {
	Key
	// AtOnce is how many calls of Sign should overlap.
	AtOnce() int
}

// SignAll signs digests side by side if the key is Parallel, and otherwise in turn, on the caller's goroutine.
// With an error it returns the signatures before the first that failed.
func SignAll(key Key, digests []common.Hash) (signatures [][crypto.SignatureLength]byte, err error) {
	atOnce := 1
	if parallel, ok := key.(Parallel); ok {
		atOnce = parallel.AtOnce()
	}
	for round := range slices.Chunk(digests, atOnce) {
		made, failures := make([][crypto.SignatureLength]byte, len(round)), make([]error, len(round))
		var others sync.WaitGroup
		for i := 1; i < len(round); i++ {
			others.Go(func() { made[i], failures[i] = key.Sign(round[i]) })
		}
		made[0], failures[0] = key.Sign(round[0])
		others.Wait()
		for i, failure := range failures {
			if failure != nil {
				return signatures, failure
			}
			signatures = append(signatures, made[i])
		}
	}
	return signatures, nil
}

// SignTx signs a transaction for the chain that it names.
func SignTx(key Key, unsigned *types.DynamicFeeTx) (*types.Transaction, error) {
	txs, err := SignTxs(key, unsigned)
	if err != nil {
		return nil, err
	}
	return txs[0], nil
}

// SignTxs is SignTx for several transactions, which it signs as SignAll does. It returns all of them or none.
func SignTxs(key Key, unsigned ...*types.DynamicFeeTx) ([]*types.Transaction, error) {
	txs, digests := make([]*types.Transaction, len(unsigned)), make([]common.Hash, len(unsigned))
	for i, tx := range unsigned {
		txs[i] = types.NewTx(tx)
		digests[i] = types.LatestSignerForChainID(tx.ChainID).Hash(txs[i])
	}
	signatures, err := SignAll(key, digests)
	if err != nil {
		return nil, fmt.Errorf("sign a transaction: %w", err)
	}
	for i, tx := range txs {
		if txs[i], err = tx.WithSignature(types.LatestSignerForChainID(tx.ChainId()), signatures[i][:]); err != nil {
			return nil, err
		}
	}
	return txs, nil
}

// moduleTimeout is how long a hardware module has for a signature. A KMS has as long for all its tries.
const moduleTimeout = 9 * time.Second

var errSilent = errors.New("it has not answered within " + moduleTimeout.String())

// signInTurn gives up on a call that cannot be interrupted. The call keeps the turn until it returns, so no others pile up behind it.
func signInTurn(turn chan struct{}, sign func() ([crypto.SignatureLength]byte, error)) (none [crypto.SignatureLength]byte, _ error) {
	timeout, done := time.After(moduleTimeout), make(chan error, 1)
	select {
	case turn <- struct{}{}:
	case <-timeout:
		return none, errSilent
	}
	var signature [crypto.SignatureLength]byte
	go func() {
		var err error
		signature, err = sign()
		<-turn
		done <- err
	}()
	select {
	case err := <-done:
		return signature, err
	case <-timeout:
		return none, errSilent
	}
}
