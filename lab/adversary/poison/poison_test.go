package poison

import (
	"encoding/json"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

func parameters(values ...any) (raw []json.RawMessage) {
	for _, value := range values {
		raw = append(raw, must.Get(json.Marshal(value)))
	}
	return raw
}

func TestTheFictionsLogsLanesAndBooksAgree(t *testing.T) {
	const opening = uint64(1_000_000 * protocol.Unit)
	alice := common.Address{0xa1}
	route := evmtest.Deployment(alice, 1, 2).Leg(protocol.Payouts)
	end, node := route.Source, &evmtest.Node{Chain: evmtest.NewChain(2, new(time.Now()))}
	must.NoError(t, node.Deploy(route, alice, alice, evmtest.Settings(protocol.Brindle, alice, []common.Address{{1}, {2}, {3}})))
	node.SetBalance(end.Token, alice, opening)
	node.Book(end.Custodian)
	payment, series := protocol.AppendPayment(nil, alice, protocol.Unit), protocol.Series{7}
	var want []common.Hash
	for block := range uint64(2) { // The first block's invention moves the second's entries across the end of a chunk.
		for number := range uint64(200) {
			want = append(want, series.Ref(200*block+number))
		}
		texts := []common.Hash{{1, byte(block)}, {2, byte(block)}}
		want = append(want, texts[0], texts[1], common.Hash{})
		must.NoError(t, node.Mine(evmtest.Tx{From: alice, To: end.Bridge, Data: bridge.Minter.PackBurnMany(common.Big1, bindings.Batch{Groups: []bindings.Group{
			{FirstRef: series.Ref(200 * block), Payments: slices.Repeat(payment, 200)},
			{Texts: slices.Concat(texts[0][:], texts[1][:]), Payments: slices.Repeat(payment, 2)},
			{Payments: payment},
		}})}))
	}

	f := newFiction(node.Serve(t, node), route)
	defer f.nodes.Close()
	f.lastTrue = new(uint64)
	logs := must.Get(f.logs(t.Context(), parameters(map[string]any{"fromBlock": "0x0", "toBlock": "0x2", "address": end.Bridge})))
	lanes, supply := route.Origin(), opening
	var got []common.Hash
	for _, event := range must.Get(f.bridge.Decode(logs.([]types.Log))) {
		queued := event.Value.(bridge.Queued)
		if queued.Before != lanes[queued.Lane] {
			t.Fatalf("entry %d of lane %d does not follow the one before it", queued.Number(), queued.Lane)
		}
		if lanes[queued.Lane], supply = queued.Before.Extend(queued.Entry), supply-uint64(queued.Amount); queued.Owner == alice {
			got = append(got, queued.Ref)
		}
	}
	if !slices.Equal(got, want) || lanes.Total() != uint64(len(want))+2*protocol.Lanes {
		t.Errorf("the logs have %d entries, and the true ones have the references %x", lanes.Total(), got)
	}

	call := map[string]any{"to": end.Reader, "input": hexutil.Bytes(bridge.Reader.PackStatusAndBooks(end.Inbox))}
	both := must.Get(bridge.Reader.UnpackStatusAndBooks(must.Get(f.call(t.Context(), parameters(call, "0x2"))).(hexutil.Bytes)))
	if books := both.Books; (bridge.Status{IReaderStatus: both.State}).Sent() != lanes || books.Held.Cmp(new(big.Int).SetUint64(supply)) != 0 || books.Booked.Cmp(books.Held) != 0 {
		t.Errorf("the logs lead to %s and a supply of %d, but the state is %+v", lanes, supply, both)
	}
}
