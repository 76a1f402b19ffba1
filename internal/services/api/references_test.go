package api

import (
	"context"
	"net/http"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func (r *replica) numbered(series string, number uint64) common.Hash {
	ref, err := transfer.Numbered{Series: series, Number: number}.Ref()
	r.Must(err)
	return ref
}

func TestATransferIsFoundByItsNumberedReference(t *testing.T) {
	r := startReplica(t)
	r.depositMany(3, r.numbered("payroll", 16))
	r.depositMany(1, r.numbered(transfer.DefaultSeries, 0))
	r.index()
	for query, want := range map[string]transfer.Numbered{
		"series=payroll&number=17":                       {Series: "payroll", Number: 17},
		"series=payroll&number=18&sender=" + alice.Hex(): {Series: "payroll", Number: 18},
		"ref=" + r.numbered("payroll", 16).Hex():         {Series: "payroll", Number: 16},
		"number=0":                                       {Series: transfer.DefaultSeries},
	} {
		if got := fetch[TransferPage](r, "/v1/transfers?"+query).Transfers; len(got) != 1 || got[0].Numbered != want {
			t.Errorf("%s gives %+v", query, got)
		}
	}
	for _, query := range []string{"number=17", "ref=17", "series=payroll&number=17&sender=" + bob.Hex()} {
		if got := fetch[TransferPage](r, "/v1/transfers?"+query).Transfers; len(got) != 0 {
			t.Errorf("%s gives %+v", query, got)
		}
	}
	for _, query := range []string{
		"series=payroll", "number=1&ref=a", "number=-1", "number=281474976710655", "number=1&series=pay%20roll", "number=1&recipient=" + bob.Hex(),
	} {
		r.refuses("/v1/transfers?"+query, http.StatusUnprocessableEntity, "")
	}
}

func TestACancelledReferenceIsToldFromAnUnusedOne(t *testing.T) {
	r := startReplica(t)
	path := "/v1/references?direction=deposits&sender=" + alice.Hex()
	expect := func(query, state string, isFinal bool) {
		t.Helper()
		r.index()
		if got := fetch[Reference](r, path+query); got.State != state || got.Final != isFinal {
			t.Errorf("%s is %+v", query, got)
		}
	}
	r.depositMany(1, r.numbered(transfer.DefaultSeries, 1))
	r.Ashgrove.Pass(4)
	refs := [][32]byte{r.numbered(transfer.DefaultSeries, 1), r.numbered(transfer.DefaultSeries, 2), crypto.Keccak256Hash([]byte("invoice-7"))}
	r.Must(r.Ashgrove.Mine(evmtest.Tx{From: alice, To: r.Status(protocol.Ashgrove).Contracts.References, Data: bridge.References.PackCancel(refs, common.Hash{})}))
	r.Ashgrove.Pass(2)
	for _, isFinal := range []bool{false, true} {
		expect("&number=1", "paid", true)
		expect("&number=2", "cancelled", isFinal)
		expect("&ref=invoice-7%20", "cancelled", isFinal)
		expect("&number=3", "unused", false)
		r.Ashgrove.Pass(1)
	}
	r.refuses(path, http.StatusUnprocessableEntity, "Give either")
	r.Ashgrove.Rewind(1)
	r.refuses(path+"&number=2", http.StatusServiceUnavailable, "do not answer")
}

func TestACancelledTextStaysCancelledOnceItsAccountIsATreasury(t *testing.T) {
	r := startReplica(t)
	expect := func(state string, isFinal bool) {
		t.Helper()
		r.Ashgrove.Pass(4)
		r.Brindle.Pass(4)
		r.index()
		if got := fetch[Reference](r, "/v1/references?direction=deposits&ref=a&sender="+alice.Hex()); got.State != state || got.Final != isFinal {
			t.Errorf("it is %+v, and should be %s", got, state)
		}
	}
	call := func(side protocol.Side, data []byte) {
		r.Must(r.Source(side.Outbound()).Mine(evmtest.Tx{From: alice, To: r.Status(side).Contracts.References, Data: data}))
	}
	cancel := bridge.References.PackCancel([][32]byte{crypto.Keccak256Hash([]byte("a"))}, common.Hash{})
	call(protocol.Ashgrove, cancel)
	expect("cancelled", true)
	call(protocol.Brindle, bridge.References.PackLink(alice, bindings.Link{Id: common.Hash{1}}))
	expect("cancelled", true)
}

func TestAnInstantPaymentIsToldFromABurn(t *testing.T) {
	r := startReplica(t)
	r.Send(protocol.Deposits, alice, alice, 10*protocol.Unit)
	r.Ashgrove.Pass(4)
	r.Relay()
	instant, burned, unused := crypto.Keccak256Hash([]byte("a")), crypto.Keccak256Hash([]byte("b")), crypto.Keccak256Hash([]byte("c"))
	batchOf := func(text common.Hash) bindings.Batch {
		return bindings.Batch{Groups: []bindings.Group{{Texts: text[:], Payments: protocol.AppendPayment(nil, bob, 2*protocol.Unit)}}}
	}
	for _, call := range [][]byte{bridge.Minter.PackBurnMany(common.Big1, batchOf(burned)), bridge.Minter.PackPayMany(batchOf(instant))} {
		r.Must(r.Brindle.Mine(evmtest.Tx{From: alice, To: r.Status(protocol.Brindle).Contracts.Endpoint, Data: call}))
	}
	want := []InstantPayment{{instant, bob, 2 * protocol.Unit, r.Brindle.Tip().Logs[0].TxHash, false}}
	r.index()
	path := "/v1/instant-payments?sender=" + alice.Hex() + "&refs="
	if got := fetch[InstantPayments](r, path+unused.Hex()+","+burned.Hex()+","+instant.Hex()); !slices.Equal(got.Payments, want) {
		t.Errorf("it gives %+v", got)
	}
	for text, state := range map[string]string{"a": "paid", "b": "unused"} {
		if got := fetch[Reference](r, "/v1/references?direction=deposits&sender="+alice.Hex()+"&ref="+text); got.State != state {
			t.Errorf("as a deposit's, the text %s is %s", text, got.State)
		}
	}
	r.refuses(path+r.numbered("payroll", 1).Hex(), http.StatusUnprocessableEntity, "not the hash of a text")
	r.Brindle.Rewind(1)
	r.refuses(path+instant.Hex(), http.StatusServiceUnavailable, "do not answer")
}

func TestASearchForInstantPaymentsThatNodeRateEndsKeepsItsProgress(t *testing.T) {
	r := startReplica(t)
	r.Send(protocol.Deposits, alice, alice, 20*protocol.Unit)
	r.Ashgrove.Pass(4)
	r.Relay()
	var refs [][32]byte
	for i := range byte(20) {
		refs = append(refs, crypto.Keccak256Hash([]byte{i}))
		batch := bindings.Batch{Groups: []bindings.Group{{Texts: refs[i][:], Payments: protocol.AppendPayment(nil, bob, protocol.Unit)}}}
		r.Must(r.Brindle.Mine(evmtest.Tx{From: alice, To: r.Status(protocol.Brindle).Contracts.Endpoint, Data: bridge.Minter.PackPayMany(batch)}))
	}
	r.Brindle.Pass(4)
	r.index()
	for range 5 {
		r.limiter = newLimiter(DefaultConfig().Limits) // Its rate has refilled.
		ctx := context.WithValue(t.Context(), quotaKey{}, r.limiter.quota(new(http.Request)))
		if got, err := r.findInstant(ctx, must.Get(r.tips()), alice, refs); err == nil && len(got.Payments) == len(refs) {
			return
		}
	}
	t.Error("it never answers")
}
