package audit_test

import (
	"context"
	"encoding/json"
	"errors"
	"math/big"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

var (
	everyone = audittest.Everyone
	toBob    = protocol.Payment{Recipient: bob, Amount: ten}
)

func wantSaid(t *testing.T, r *audit.Report, says string, want ...audit.Kind) {
	t.Helper()
	if !slices.Equal(kinds(r.Faults), want) || !strings.Contains(r.String(), says) {
		t.Errorf("want %v and %q:\n%s", want, says, r)
	}
}

func TestEveryHonestUseIsSound(t *testing.T) {
	t.Parallel()
	for _, newWorld := range audittest.WithEachToken {
		w := newWorld(t)
		replay := audit.Replay{File: filepath.Join(t.TempDir(), "progress")}
		var reports [2]*audit.Report
		w.UseEverything(func() {
			resumed := must.Get(new(replay).ReadNewest(t.Context(), w.Ledgers(), w.Fresh()))
			if reports = [2]*audit.Report{w.Audit(), audit.Judge(resumed, 0, 0)}; !reports[0].Sound || !reports[1].Sound || len(reports[1].History) > 0 {
				t.Fatalf("an honest bridge has faults:\n%s\n%s", reports[0], reports[1])
			}
		})
		for _, r := range reports {
			if r.Forwarder.Waiting != 7*protocol.Unit || r.Owed != 2*protocol.Unit || r.InFlight != (audit.InFlight{}) {
				t.Errorf("at the end:\n%s", r)
			}
		}
	}
}

func TestARepaymentWithoutAFillIsAFaultUntilACure(t *testing.T) {
	w := audittest.New(t, everyone...)
	w.Fill(audittest.Filler, w.SendFast(audittest.Sender, 1, toBob))
	w.FakeFill(audittest.Filler, w.SendFast(audittest.Sender, 2, toBob))
	w.Relay()
	wantSaid(t, w.FullAudit(), "from fast deposit 0/2 on, was minted to "+audittest.Filler.Hex(), audit.Unfilled)
	w.Repair()
	wantSaid(t, w.FullAudit(), "History, since put right (1)")
}

func TestAForgedLotIsNamedWithItsFiller(t *testing.T) {
	w := audittest.New(t, everyone...)
	invented := evmtest.FastDeposit{From: alice, Ref: common.Hash{1}, Offer: audittest.Offer, Payments: []protocol.Payment{toBob}}
	w.Fill(audittest.Stranger, invented)
	w.Must(w.Deliver(protocol.Deposits, invented.Entries(1, 1<<39)...))
	says := "from " + alice.Hex() + " to " + bob.Hex() + " in lot " + invented.Lots(1)[0].ID().Hex() + " was minted to the filler " + audittest.Stranger.Hex()
	wantSaid(t, w.Audit(), says, audit.Diverged, audit.Shortfall, audit.Unbacked)
}

func TestAShortForwarderIsAFault(t *testing.T) {
	w := audittest.New(t, everyone...)
	w.AddRoute()
	w.SendOnward(audittest.Sender, audittest.SecondChain, toBob)
	w.SendOnward(audittest.Sender, audittest.NoChain, toBob)
	w.CallForwarder(bridge.PackForward(audittest.SecondChain, w.RelayParcels()))
	w.Ashgrove.Hide = func(log types.Log) bool { return log.Topics[0] == bridge.ForwardedTopic }
	wantSaid(t, w.Audit(), "onward     10 ")

	w.MoveDollars(vault.Forwarder, mallory, 1)
	wantSaid(t, w.Audit(), "is 0.000001 short of the 10 in onward transfers", audit.ForwarderShort)
	w.Ashgrove.Pass(600)
	wantSaid(t, w.FullAudit(), "is 0.000001 short", audit.ForwarderShort)
}

func TestABlockWithTooManyOfTheForwardersLogsIsAudited(t *testing.T) {
	w := audittest.New(t, everyone...)
	w.AddRoute()
	w.SendOnward(audittest.Sender, audittest.SecondChain, toBob)
	w.SendOnward(audittest.Sender, audittest.NoChain, toBob)
	w.CallForwarder(bridge.PackForward(audittest.SecondChain, w.RelayParcels()))
	w.Issue(bindings.NewDollarToken().PackMint(vault.Forwarder, big.NewInt(int64(100*protocol.Unit)))) // It must not hide what has left.
	contracts := w.Ledgers()
	contracts[protocol.Ashgrove].RPC = flooded{contracts[protocol.Ashgrove].RPC}
	s, err := new(audit.Replay).ReadNewest(t.Context(), contracts, w.Fresh())
	w.Must(err)
	wantSaid(t, audit.Judge(s, 0, 0), "onward     10 ")
}

// flooded is a node whose every block has too many Forwarded events to send.
type flooded struct{ ethrpc.Client }

func (n flooded) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if slices.Contains(query.Topics[0], bridge.ForwardedTopic) {
		return nil, errors.New("query returned too many results")
	}
	return n.Client.Logs(ctx, query)
}

func TestTheProgressKeepsAParcelThatAReorgBringsBack(t *testing.T) {
	w := audittest.NewDeep(t, [3]uint32{1, 1, 12}, everyone...)
	w.AddRoute()
	w.SendOnward(audittest.Sender, audittest.SecondChain, toBob)
	parcels := w.RelayParcels()
	w.Ashgrove.Pass(20)
	file, before := filepath.Join(t.TempDir(), "progress"), w.Ashgrove.Tip().Number
	daily := func() *audit.Report {
		return audit.Judge(must.Get((&audit.Replay{File: file}).ReadNewest(t.Context(), w.Ledgers(), w.Fresh())), 0, 0)
	}
	w.CallForwarder(bridge.PackForward(audittest.SecondChain, parcels))
	if r := daily(); r.Forwarder.Waiting != 0 {
		t.Errorf("after it has gone on:\n%s", r)
	}
	w.Ashgrove.Rewind(before)
	w.MoveDollars(vault.Forwarder, mallory, 1)
	wantSaid(t, daily(), "is 0.000001 short of the 10 in onward transfers", audit.ForwarderShort)
}

func TestANetworksTotalLeavesOutWhatIsUnknown(t *testing.T) {
	route := func(name string) protocol.Route { return protocol.Route{Name: name, Home: "ethereum"} }
	huge := func(name string) audit.RouteReport {
		return audit.Conclude(route(name), &audit.Report{Supply: 1<<63 - 1, Faults: []audit.Finding{{Ledger: "brindle"}}}, nil)
	}
	sound := audit.Conclude(route("base"), honest(t).Audit(), nil)
	n := audit.Combine([]audit.RouteReport{sound, huge("cedar"), huge("elm"), audit.Conclude(route("fir"), nil, errors.New("brindle: no answer"))})
	text := string(must.Get(json.Marshal(n)))
	for _, want := range []string{`"total":{"routes":3,"supply":"18446844073589.551614","in_flight":"110"`, `"ledger":"cedar"`, `"verdict":"unknown","reason":"no verdict: fir: no answer"}`} {
		if !strings.Contains(text, want) {
			t.Errorf("%s lacks %s", text, want)
		}
	}
	if n.Sound || n.Err() == nil || audit.Combine([]audit.RouteReport{sound}).Err() != nil {
		t.Errorf("the verdict is %v", n.Err())
	}
}
