package peer

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
)

// Validator is what stands behind a peer port.
type Validator struct {
	ID       string
	Genesis  common.Hash
	Log      Log
	Confirm  func(Place) (Confirmation, error)
	Position func() (Position, error)
	Clock    func() time.Time
	// Admit returns a verdict on each transaction, or an error if it can judge none.
	Admit func([]*types.Transaction) ([]error, error)
}

// verdicts answers a batch of transactions.
type verdicts struct {
	// Run changes when the validator restarts, and so may have lost its pool.
	Run      string
	Refusals []string // "" for a transaction that it holds
}

// Handler serves the peer port.
func (v Validator) Handler() http.Handler {
	run := rand.Text()
	mux := http.NewServeMux()
	mux.Handle(StreamPattern, StreamHandler(v.Log))
	mux.Handle("POST /confirmed", answer(func(r *http.Request) (any, error) {
		var place Place
		if err := rlp.NewStream(r.Body, 1024).Decode(&place); err != nil {
			return nil, err
		}
		return v.Confirm(place)
	}))
	mux.Handle("POST /position", answer(func(*http.Request) (any, error) { return v.Position() }))
	mux.Handle("POST /clock", answer(func(*http.Request) (any, error) { return uint64(v.Clock().UnixNano()), nil }))
	mux.Handle("POST /transactions", answer(func(r *http.Request) (any, error) {
		refusals, err := v.judge(r.Body)
		return verdicts{run, refusals}, err
	}))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if theirs := r.Header.Get(genesisHeader); theirs != v.Genesis.String() {
			http.Error(w, fmt.Sprintf("this validator's block 0 is %s, not %s: compare genesis_dir and [chain]", v.Genesis, theirs), http.StatusConflict)
			return
		}
		if wanted := r.Header.Get(validatorHeader); wanted != v.ID {
			http.Error(w, fmt.Sprintf("this is validator %q, not %q: correct its peer address", v.ID, wanted), http.StatusConflict)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

func (v Validator) judge(body io.Reader) ([]string, error) {
	var txs []*types.Transaction
	if err := rlp.NewStream(body, 2*MaxBatchSize).Decode(&txs); err != nil {
		return nil, err
	}
	errs, err := v.Admit(txs)
	refusals := make([]string, len(errs))
	for i, err := range errs {
		if err != nil {
			refusals[i] = err.Error()
		}
	}
	return refusals, err
}

func answer(handle func(*http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		reply, err := handle(r)
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_ = rlp.Encode(w, reply) // the caller has gone, and will ask again
	}
}
