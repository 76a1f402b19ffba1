package api

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
)

// lacking is a node that counts its calls, and fails the first few of them.
type lacking struct {
	ethrpc.Client
	fails int64
	calls atomic.Int64
}

func (n *lacking) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	if n.calls.Add(1) <= n.fails {
		return nil, errors.New("header not found")
	}
	return n.Client.Call(ctx, call, at)
}

// Bug api-101. After a sound repair, one node of three will not say what is owed, and another gets the indexed block a moment late.
func TestAnInheritedDebtIsShownBesideABadNodeAndALateOne(t *testing.T) {
	h := handOverDebts(startReplica(t))
	h.park()
	h.strike(10)
	h.index()
	own := h.nodes[protocol.Ashgrove]
	tx := fetch[OneTransfer](h.replica, "/v1/transfers/payouts/0/1").Transfer.Source.Hash
	for _, path := range []string{"/v1/transfers", "/v1/transactions/" + tx.Hex(), "/v1/transfers/payouts/0/1"} {
		var urls []string
		for _, fails := range []int64{0, 1 << 30, 1} {
			urls = append(urls, h.Ashgrove.Serve(t, &lacking{Client: own, fails: fails}))
		}
		nodes := ethrpc.DialQuorum(h.contracts.Ashgrove.ChainID, urls...)
		t.Cleanup(nodes.Close)
		_, err := nodes.Head(t.Context()) // It connects.
		h.Must(err)
		h.ledgers[protocol.Ashgrove].nodes = nodes
		if reply := h.request(path); !strings.Contains(reply.Body.String(), `"stage":"owed"`) || strings.Contains(reply.Body.String(), "unknown") {
			t.Errorf("%s gives %d %s", path, reply.Code, reply.Body)
		}
	}
}

func TestLookUpsOfAnInheritedDebtStayWithinTheNodeRate(t *testing.T) {
	h := handOverDebts(startReplica(t, func(config *Config) { config.Limits.NodeRate = 4 }))
	h.strike(10)
	h.index()
	peer := &lacking{Client: h.nodes[protocol.Ashgrove]}
	h.listNodes(protocol.Ashgrove, peer)
	began := time.Now()
	for range 50 {
		h.expectUnknown("/v1/transfers/payouts/0/1")
		fetch[TransferPage](h.replica, "/v1/transfers")
	}
	if calls, most := float64(peer.calls.Load()), 4*(3+time.Since(began).Seconds()); calls == 0 || calls > most {
		t.Fatalf("a node got %.0f calls, and should get some, but no more than %.0f", calls, most)
	}
}
