package audit_test

import (
	"context"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

const ten = 10 * protocol.Unit

var (
	alice, bob, refused, blocked, mallory = common.Address{0xa}, common.Address{0xb}, common.Address{0xc}, common.Address{0xd}, common.Address{0xe}

	vault      = audittest.Deployment.Ashgrove
	forgedMint = protocol.Entry{Kind: protocol.Deposit, Sender: mallory, Recipient: mallory, Amount: ten, Detail: 1 << 39}
)

// honest has a mint, a refund, a release, a debt, a gift, and a transfer in flight each way.
func honest(t *testing.T) *audittest.World {
	w := audittest.New(t, alice)
	w.Must(w.Govern(protocol.Deposits, bindings.NewMinter().PackSetRefused(refused, true)))
	w.Issue(audittest.Dollar.PackBlacklist(blocked))
	w.Issue(audittest.Dollar.PackMint(vault.Bridge, big.NewInt(1)))
	w.Send(protocol.Deposits, alice, bob, ten)
	w.Send(protocol.Deposits, alice, refused, 2*ten)
	w.Send(protocol.Payouts, alice, bob, 3*ten)
	w.Send(protocol.Payouts, alice, blocked, 4*ten)
	w.Relay()
	w.Send(protocol.Deposits, alice, bob, 5*ten)
	w.Send(protocol.Payouts, alice, bob, 6*ten)
	return w
}

func kinds(findings []audit.Finding) (kinds []audit.Kind) {
	for _, finding := range findings {
		kinds = append(kinds, finding.Kind)
	}
	slices.Sort(kinds)
	return kinds
}

func TestAnHonestBridgeAddsUp(t *testing.T) {
	r := honest(t).Audit()
	if !r.Sound || r.Supply != audittest.Opening-12*ten || r.InFlight != (audit.InFlight{Deposits: 5 * ten, Payouts: 6 * ten}) ||
		r.Owed != 4*ten || r.Backing != r.Supply+11*ten+1 || len(r.History) > 0 {
		t.Errorf("wrong report:\n%s", r)
	}
}

func TestEachBreachIsNamed(t *testing.T) {
	deliver := func(direction protocol.Direction, entry protocol.Entry) func(*audittest.World) {
		return func(w *audittest.World) { w.Must(w.Deliver(direction, entry)) }
	}
	theft := []audit.Kind{audit.Diverged, audit.Shortfall, audit.Unbacked}
	for name, test := range map[string]struct {
		do   func(*audittest.World)
		want []audit.Kind
		says string
	}{
		"a mint that the funds in flight would hide": {
			deliver(protocol.Deposits, forgedMint), theft, "deposit 0/3 of 10 from " + mallory.Hex(),
		},
		"a second mint of one deposit": {
			deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: alice, Recipient: bob, Amount: ten, Detail: 1 << 39}),
			theft, "0/1, was settled by another delivery",
		},
		"a burn released to another address": {
			deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Sender: alice, Recipient: mallory, Amount: 6 * ten}),
			theft, "P2 ashgrove",
		},
		"a forged skip, whose refund is not yet paid": {
			deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: mallory, Amount: ten}),
			[]audit.Kind{audit.Diverged, audit.Diverged, audit.Unbacked}, "skipped for a refund",
		},
		"a forged debt": {
			deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: blocked, Amount: ten}),
			[]audit.Kind{audit.BadDebt, audit.Diverged, audit.Unbacked}, "owes 10 to " + blocked.Hex(),
		},
		"dollars that vanish": {
			func(w *audittest.World) { w.Ashgrove.SetBalance(vault.Token, vault.Bridge, 1) },
			[]audit.Kind{audit.Shortfall}, "short of the supply",
		},
		"dollars that the token moves": {
			func(w *audittest.World) {
				w.Must(w.Ashgrove.Mine(audittest.Tx{From: vault.Bridge, To: vault.Token, Data: audittest.Dollar.PackTransfer(mallory, big.NewInt(2))}))
			},
			[]audit.Kind{audit.Shortfall, audit.Unexplained}, "fell by 0.000002",
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := honest(t)
			test.do(w)
			if r := w.Audit(); r.Sound || !slices.Equal(kinds(r.Faults), test.want) || !strings.Contains(r.String(), test.says) {
				t.Errorf("want %v and %q, got %v:\n%s", test.want, test.says, kinds(r.Faults), r)
			}
			w.Repair()
			if r := w.Audit(); !r.Sound {
				t.Errorf("after a repair:\n%s", r)
			}
		})
	}
}

func TestARepairedIncidentIsHistory(t *testing.T) {
	w := honest(t)
	w.Must(w.Deliver(protocol.Deposits, forgedMint))
	then := audit.Heights{Ashgrove: new(w.Ashgrove.Tip().Number), Brindle: new(w.Brindle.Tip().Number)}
	w.Repair()
	w.Resume()
	w.Relay()

	if r := w.Audit(); !r.Sound || !slices.Equal(kinds(r.History), []audit.Kind{audit.Unbacked}) {
		t.Errorf("now:\n%s", r)
	}
	if r := audit.Judge(w.Read(), 0, *then.Brindle+1); len(r.History) > 0 || r.Brindle.Delivered != 1 {
		t.Errorf("over later blocks:\n%s", r)
	}
	past, err := audit.Read(t.Context(), w.Ledgers(), then)
	w.Must(err)
	if r := audit.Judge(past, 0, 0); r.Sound || r.Shortfall != ten-1 {
		t.Errorf("at the time:\n%s", r)
	}
}

// Whichever one of the bridge's logs a node leaves out, the audit gives no verdict or the right one.
func TestAMissingLogNeverGivesAWrongVerdict(t *testing.T) {
	w := honest(t)
	w.Must(w.Deliver(protocol.Deposits, forgedMint))
	w.Repair()
	w.Resume()
	w.Relay()
	want := w.Audit().String()

	for _, direction := range protocol.Directions {
		ledger := w.Source(direction)
		for _, block := range ledger.Blocks {
			for _, hidden := range block.Logs {
				if hidden.Address != audittest.Deployment.Route(direction).Source.Bridge {
					continue
				}
				ledger.Hide = func(log types.Log) bool {
					return log.TxHash == hidden.TxHash && slices.Equal(log.Topics, hidden.Topics)
				}
				if s, err := audit.Read(t.Context(), w.Ledgers(), audit.Heights{}); err == nil && audit.Judge(s, 0, 0).String() != want {
					t.Errorf("without a log of %s's block %d:\n%s", direction.Source(), block.Number, audit.Judge(s, 0, 0))
				}
			}
		}
		ledger.Hide = nil
	}
}

// lagging is a node that shows an old head for a number of requests.
type lagging struct {
	*audittest.Ledger
	head     chain.Header
	requests int
}

func (l *lagging) Head(ctx context.Context) (chain.Header, error) {
	if l.requests--; l.requests >= 0 {
		return l.head, nil
	}
	return l.Ledger.Head(ctx)
}

func TestANodeThatIsBehindAccusesNobody(t *testing.T) {
	w := audittest.New(t, alice)
	ledgers, node := w.Ledgers(), &lagging{Ledger: w.Ashgrove, head: w.Ashgrove.Tip().Header}
	ledgers.Ashgrove.Ledger = node
	w.Send(protocol.Deposits, alice, bob, ten)
	w.Relay()

	node.requests = 2
	s, err := audit.Read(t.Context(), ledgers, audit.Heights{})
	if err != nil || !audit.Judge(s, 0, 0).Sound {
		t.Errorf("once it has caught up, the bridge should be sound (%v)", err)
	}

	node.requests = 1 << 30
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := audit.Read(ctx, ledgers, audit.Heights{}); err == nil || !strings.Contains(err.Error(), "not keeping up") {
		t.Errorf("while it is stuck there should be no verdict, got %v", err)
	}
}
