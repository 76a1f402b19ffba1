package doctor

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/plumbing/service/tlstest"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/protocol"
)

// Mistakes about keys, contracts, balances and feeds are made in lab/e2e/anvil.

func expect(t *testing.T, r Report, grade Grade, text string) {
	t.Helper()
	if !slices.ContainsFunc(r, func(f Finding) bool {
		return f.Grade == grade && strings.Contains(f.Text, text) && (f.Fix == "") == (grade == Fine)
	}) {
		t.Errorf("want %s: %q, in %+v", grade, text, r)
	}
}

// pruned is a node that has the state of its head alone.
type pruned struct {
	ethrpc.Client
	head common.Hash
}

// Head is a minute old.
func (p pruned) Head(context.Context) (ethrpc.Header, error) {
	return ethrpc.Header{Hash: p.head, Time: uint64(time.Now().Unix() - 60)}, nil
}

func (p pruned) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	if at != p.head {
		return nil, errors.New("missing trie node")
	}
	return p.Client.Call(ctx, call, at)
}

func TestAPrunedOrStaleNodeIsAFault(t *testing.T) {
	l := bridgetest.New(protocol.Deposits, [3]uint32{2, 3, 4})
	for range 5 {
		l.Mine()
	}
	e := &ledgerView{Bridge: l.Bridge(), head: l.Mine()}
	e.RPC = pruned{l, e.head.Hash}
	var r Report
	r.checkHistory(t.Context(), e, "state")
	expect(t, r, Fault, "missing trie node")
	r.checkHead(t.Context(), e, "node") // with no age allowed
	expect(t, r, Fault, "old")
}

func TestWhatWouldStopAPauseIsFound(t *testing.T) {
	refusal := func(words string) func(*types.Transaction) error {
		return func(*types.Transaction) error { return bridgetest.Refusal(words) }
	}
	for _, c := range []struct {
		revert error
		refuse func(*types.Transaction) error
		grade  Grade
		text   string
	}{
		{nil, refusal("insufficient funds"), Fine, "the node takes"},
		{nil, bridgetest.FeeCap(1), Warning, "to 16000 gwei"},
		{nil, bridgetest.FeeCap(0.00001), Fault, "fee cap"},
		{nil, refusal("the method eth_sendRawTransaction does not exist"), Fault, "does not exist"},
		{errors.New("execution reverted"), nil, Fault, "would revert"},
		{errors.New("no such method"), nil, Warning, "a guess"},
	} {
		l := bridgetest.New(protocol.Deposits, [3]uint32{1, 1, 1})
		l.Revert, l.Refuse = c.revert, c.refuse
		e := &ledgerView{Bridge: l.Bridge(), head: l.Mine(), ledgerSettings: ledgerSettings{spending: &spending{topPrice: monitor.DefaultConfig().Ashgrove.WantedPrice}}}
		var r Report
		r.checkSending(t.Context(), e, r.checkPause(t.Context(), e, common.Address{1}))
		expect(t, r, c.grade, c.text)
	}
}

func TestTheClockIsJudgedByBothLedgers(t *testing.T) {
	for _, c := range []struct {
		ages  [2]time.Duration
		grade Grade
	}{
		{[2]time.Duration{time.Minute, -time.Second}, Fine},
		{[2]time.Duration{time.Second, -3 * time.Second}, Fault},
		{[2]time.Duration{time.Minute, 50 * time.Second}, Warning},
	} {
		var r Report
		allowed := ledgerSettings{skew: 2 * time.Second}
		r.checkClock([]*ledgerView{{ledgerSettings: allowed, age: c.ages[0]}, {ledgerSettings: allowed, age: c.ages[1]}})
		expect(t, r, c.grade, "")
	}
}

func TestWhatIsExposedOrExpiringIsPointedOut(t *testing.T) {
	var files service.TLS
	var r Report
	for _, lifetime := range []time.Duration{-time.Hour, time.Hour} {
		files.CertFile, files.KeyFile = tlstest.Issue(t, t.TempDir(), lifetime)
		if err := os.Chmod(files.KeyFile, 0o644); err != nil {
			t.Fatal(err)
		}
		r.checkListeners(&listener{address: ":7400"}, service.Ops{Listen: "0.0.0.0:9400", TLS: files})
	}
	r.checkDataDir(files.CertFile + "/data")
	expect(t, r, Warning, "without TLS")
	expect(t, r, Warning, "open to anyone")
	expect(t, r, Warning, "every user")
	expect(t, r, Warning, "last day")
	expect(t, r, Fault, "last day")
	expect(t, r, Fault, "not a directory")
}
