package ledger

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/pprof"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/lab/ledger/consensus"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/ledger/peer"
)

// controlHandler serves what package control calls.
func (n *Node) controlHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, n.status()) })
	mux.Handle("POST /lag", handle(n.setLag))
	mux.Handle("POST /reorg", handle(leading(n, (*producer).reorg)))
	mux.Handle("POST /fork", handle(leading(n, (*producer).scheduleFork)))
	mux.Handle("POST /counterfeit", handle(leading(n, (*producer).counterfeit)))
	mux.Handle("POST /halt", handle(n.halt))
	mux.Handle("POST /barrier", handle(n.barrier))
	mux.Handle("POST /catch-up", handle(n.endHaltAndCatchUp))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	if n.validator != nil {
		mux.Handle(peer.StreamPattern, peer.StreamHandler(n.replica))
		mux.HandleFunc("GET /receipts/{seq}/{block}", n.serveReceipts)
	}
	want := []byte("Bearer " + n.cfg.ControlToken)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), want) != 1 {
			http.Error(w, "send this node's control_token as a bearer token", http.StatusUnauthorized)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

func handle[Request, Reply any](act func(context.Context, Request) (Reply, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var request Request
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1024))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		switch reply, err := act(r.Context(), request); {
		case errors.Is(err, consensus.ErrNotLeader):
			http.Error(w, err.Error(), http.StatusMisdirectedRequest)
		case errors.Is(err, errNotAgreed):
			http.Error(w, err.Error(), http.StatusBadGateway)
		case err != nil:
			http.Error(w, err.Error(), http.StatusConflict)
		default:
			writeJSON(w, reply)
		}
	}
}

func (n *Node) status() control.Status {
	cursor := n.replica.Cursor()
	status := control.Status{
		ID: n.cfg.ID, Validator: n.validator != nil, Ready: n.ready.Load(),
		Halted: cursor.Halted, Seq: cursor.Seq, Head: headOf(n.replica.Head()),
		CatchUp: cursor.CatchUp, Produced: cursor.Produced, CaughtUp: cursor.CaughtUp,
		Lag: time.Duration(n.lag.Load()), Pooled: n.replica.Pool.Len(),
	}
	if n.validator != nil {
		// A Raft disk that cannot be read stops the node elsewhere; here it reads as zero.
		position, _ := n.validator.Position()
		status.RaftLog, _ = n.validator.LogSize()
		status.Term, status.Leader = position.Term, n.validator.Confirm() == nil
	}
	return status
}

func headOf(header *types.Header) control.Head {
	return control.Head{Number: header.Number.Uint64(), Hash: header.Hash(), Time: header.Time}
}

func (n *Node) setLag(ctx context.Context, behind time.Duration) (control.Status, error) {
	if len(n.peers) == 0 {
		return control.Status{}, errors.New("a ledger's only validator cannot lag: it must see each block to make the next")
	}
	n.lag.Store(int64(max(behind, 0)))
	if n.validator != nil && behind > 0 {
		n.validator.Resign(ctx)
	}
	return n.status(), nil
}

// leading has the leader's producer carry out a request between two blocks.
func leading[Request, Reply any](n *Node, act func(*producer, context.Context, Request) (Reply, error)) func(context.Context, Request) (Reply, error) {
	return func(ctx context.Context, request Request) (reply Reply, err error) {
		err = n.command(ctx, func() (err error) {
			reply, err = act(n.producer, ctx, request)
			return err
		})
		return reply, err
	}
}

func (n *Node) halt(ctx context.Context, halted bool) (control.Status, error) {
	return n.commandStatus(ctx, func() error { return n.producer.halt(halted) })
}

func (n *Node) endHaltAndCatchUp(ctx context.Context, _ struct{}) (control.Status, error) {
	return n.commandStatus(ctx, func() error { return n.producer.catchUp() })
}

// barrier runs between two blocks, when the leader has applied everything that any node can have seen.
func (n *Node) barrier(ctx context.Context, _ struct{}) (control.Status, error) {
	return n.commandStatus(ctx, func() error {
		if n.validator.Confirm() != nil {
			return consensus.ErrNotLeader
		}
		return nil
	})
}

func (n *Node) commandStatus(ctx context.Context, run func() error) (status control.Status, err error) {
	err = n.command(ctx, func() error {
		defer func() { status = n.status() }() // before the next block
		return run()
	})
	return status, err
}

func (n *Node) command(ctx context.Context, run func() error) error {
	if n.producer == nil {
		return consensus.ErrNotLeader
	}
	return n.producer.do(ctx, run)
}

// serveReceipts waits for the entry, which is let out before it is applied.
func (n *Node) serveReceipts(w http.ResponseWriter, r *http.Request) {
	seq, err := strconv.ParseUint(r.PathValue("seq"), 10, 64)
	if err == nil {
		err = n.replica.AwaitApplied(r.Context(), seq)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	receipts := n.replica.Receipts(common.HexToHash(r.PathValue("block")))
	if receipts == nil {
		http.Error(w, "no such block", http.StatusNotFound)
		return
	}
	_, _ = w.Write(receipts) // the client has gone
}
