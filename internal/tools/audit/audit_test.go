package audit_test

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/internal/tools/audit/audittest"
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
	w.Must(w.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(refused, true)))
	w.Issue(audittest.Dollar.PackBlacklist(blocked))
	w.Give(1)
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
			func(w *audittest.World) { w.Ashgrove.SetBalance(vault.Token, vault.Custodian, 1) },
			[]audit.Kind{audit.Shortfall, audit.Unexplained}, "that it has booked",
		},
		"dollars that the token moves": {
			func(w *audittest.World) {
				w.Must(w.Ashgrove.Mine(evmtest.Tx{From: vault.Custodian, To: vault.Token, Data: audittest.Dollar.PackTransfer(mallory, big.NewInt(2))}))
			},
			[]audit.Kind{audit.Shortfall, audit.Unexplained}, "fell by 0.000002",
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := honest(t)
			test.do(w)
			full := w.FullAudit()
			if full.Sound || !slices.Equal(kinds(full.Faults), test.want) || !strings.Contains(full.String(), test.says) {
				t.Errorf("want %v and %q, got %v:\n%s", test.want, test.says, kinds(full.Faults), full)
			}
			// Only the replay can say in which block the token moved. Otherwise the two agree.
			full.Faults = slices.DeleteFunc(full.Faults, func(f audit.Finding) bool { return f.Kind == audit.Unexplained })
			if r := w.Audit(); r.String() != full.String() {
				t.Errorf("the default audit differs:\n%s", r)
			}
			w.Repair()
			for _, r := range []*audit.Report{w.Audit(), w.FullAudit()} {
				if !r.Sound {
					t.Errorf("after a repair:\n%s", r)
				}
			}
		})
	}
}

func TestARepairedIncidentIsHistory(t *testing.T) {
	w := honest(t)
	w.Must(w.Deliver(protocol.Deposits, forgedMint))
	then := audit.Heights{new(w.Ashgrove.Tip().Number), new(w.Brindle.Tip().Number)}
	w.Repair()
	w.Resume()
	w.Relay()

	if r := w.Audit(); !r.Sound || !slices.Equal(kinds(r.History), []audit.Kind{audit.Unbacked}) {
		t.Errorf("now:\n%s", r)
	}
	if r := audit.Judge(w.Read(), 0, *then[protocol.Brindle]+1); len(r.History) > 0 || r.Brindle.Delivered != 3 {
		t.Errorf("over later blocks:\n%s", r)
	}
	past, err := audit.Read(t.Context(), w.Ledgers(), then)
	w.Must(err)
	if r := audit.Judge(past, 0, 0); r.Sound || r.Shortfall != ten-1 {
		t.Errorf("at the time:\n%s", r)
	}
}

// Whichever one of the bridge's logs a node leaves out, either audit gives no verdict or the right one.
func TestAMissingLogNeverGivesAWrongVerdict(t *testing.T) {
	w := honest(t)
	w.Must(w.Deliver(protocol.Deposits, append([]protocol.Entry{forgedMint}, w.Waiting(protocol.Deposits)...)...))
	w.Repair()
	w.Resume()
	t.Run("after a repair", func(t *testing.T) { hideEachLog(t, w) })
	w.Must(w.Deliver(protocol.Deposits, forgedMint))
	t.Run("with a forgery in a void entry's place", func(t *testing.T) { hideEachLog(t, w) })
	w.Repair()
	w.Resume()
	w.Relay()
	t.Run("after two repairs", func(t *testing.T) { hideEachLog(t, w) })

	w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: mallory, Amount: ten}))
	w.Issue(audittest.Dollar.PackBlacklist(mallory))
	for _, creditor := range []common.Address{blocked, mallory} {
		w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: creditor, Amount: ten}))
	}
	w.Issue(audittest.Dollar.PackUnBlacklist(mallory))
	w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(mallory)))
	t.Run("with a forged refund and forged debts", func(t *testing.T) { hideEachLog(t, w) })
}

// In each history, the logs that remain look like a complete account of a different one.
func TestAMissingOutcomeOrPaymentIsNotMaskedByAnotherTransfer(t *testing.T) {
	t.Run("a true debt follows the payment of a forged one", func(t *testing.T) {
		w := honest(t)
		w.Issue(audittest.Dollar.PackBlacklist(mallory))
		w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: mallory, Amount: ten}))
		w.Issue(audittest.Dollar.PackUnBlacklist(mallory))
		w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(mallory)))
		paidAt := w.Ashgrove.Tip().Number
		w.Issue(audittest.Dollar.PackBlacklist(mallory))
		w.Send(protocol.Payouts, alice, mallory, 50_000*protocol.Unit)
		w.Relay()
		hideEachLog(t, w)

		want := w.Audit().String()
		w.Ashgrove.Hide = func(log types.Log) bool {
			return log.BlockNumber == paidAt || log.BlockNumber > paidAt && log.Topics[0] == bridge.ParkedTopic
		}
		if r := w.Audit(); r.String() != want {
			t.Errorf("without the payment and the true debt, the audit gave:\n%s", r)
		}
	})
	t.Run("forged payouts are combined, across lanes", func(t *testing.T) {
		w := honest(t)
		var forged []protocol.Entry
		for _, amount := range []protocol.Amount{ten, ten, 2_000 * protocol.Unit} {
			forged = append(forged, protocol.Entry{Kind: protocol.Burn, Recipient: mallory, Amount: amount}, protocol.Entry{Kind: protocol.Burn, Recipient: blocked, Amount: amount})
		}
		w.Must(w.Deliver(protocol.Payouts, forged...))
		hideEachLog(t, w)
	})
	t.Run("a true mint precedes a forged refund of the same amount", func(t *testing.T) {
		w := honest(t)
		expired := protocol.Entry{Kind: protocol.Deposit, Sender: mallory, Recipient: bob, Amount: 5 * ten}
		w.Must(w.Deliver(protocol.Deposits, append(w.Waiting(protocol.Deposits), expired)...))
		hideEachLog(t, w)
	})
	t.Run("a deposit is refunded, and minted as well much later", func(t *testing.T) {
		w := honest(t)
		deposit := w.Waiting(protocol.Deposits)[0]
		expired := deposit
		expired.Detail = 0
		w.Must(w.Deliver(protocol.Deposits, expired))
		skippedAt := w.Brindle.Tip().Number
		for range 3 {
			w.Must(w.Deliver(protocol.Deposits, slices.Repeat([]protocol.Entry{{Kind: protocol.Deposit, Sender: mallory, Amount: ten}}, 50)...))
		}
		w.Must(w.Deliver(protocol.Deposits, deposit))
		w.Brindle.Hide = func(log types.Log) bool {
			return log.BlockNumber == skippedAt && log.Topics[0] != bridge.DeliveredTopic && log.Topics[0] != bridge.QueuedTopic
		}
		if _, err := audit.Read(t.Context(), w.Ledgers(), audit.Heights{&w.Ashgrove.Tip().Number, &w.Brindle.Tip().Number}); !errors.Is(err, bridge.ErrBadLogs) {
			t.Errorf("without the refund's outcome, the audit gave %v", err)
		}
	})
	t.Run("the token's logs are refused", func(t *testing.T) {
		w := honest(t)
		w.Must(w.Deliver(protocol.Deposits, forgedMint, protocol.Entry{Kind: protocol.Deposit, Sender: mallory, Amount: ten}))
		for _, recipient := range []common.Address{mallory, blocked} {
			w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: recipient, Amount: ten}))
		}
		contracts, want := w.Ledgers(), w.Audit().String()
		for side, end := range contracts {
			contracts[side].RPC = noTokenLogs{end.RPC, end.Token}
		}
		for _, hidden := range append([]common.Hash{{}}, bridge.DeliveryTopics...) {
			for _, ledger := range []*evmtest.Node{w.Ashgrove, w.Brindle} {
				ledger.Hide = func(log types.Log) bool { return log.Topics[0] == hidden }
				s, err := audit.Read(t.Context(), contracts, audit.Heights{&w.Ashgrove.Tip().Number, &w.Brindle.Tip().Number})
				if ledger.Hide = nil; err == nil && audit.Judge(s, 0, 0).String() != want || err != nil && hidden == (common.Hash{}) {
					t.Errorf("without the logs of topic %s, the audit went wrong (error: %v)", hidden, err)
				}
			}
		}
	})
}

type noTokenLogs struct {
	ethrpc.Client
	token common.Address
}

func (n noTokenLogs) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if query.Addresses[0] == n.token {
		return nil, bridgetest.Refusal("the response is too large")
	}
	return n.Client.Logs(ctx, query)
}

func hideEachLog(t *testing.T, w *audittest.World) {
	tips := audit.Heights{&w.Ashgrove.Tip().Number, &w.Brindle.Tip().Number}
	readers := []func() (*audit.Snapshot, error){
		func() (*audit.Snapshot, error) { return audit.Read(t.Context(), w.Ledgers(), tips) },
		func() (*audit.Snapshot, error) { return new(audit.Replay).Read(t.Context(), w.Ledgers(), tips) },
	}
	want := []string{w.Audit().String(), w.FullAudit().String()}
	for i, read := range readers {
		if s, err := read(); err != nil || audit.Judge(s, 0, 0).String() != want[i] {
			t.Fatalf("even with every log, reader %d does not give the verdict: %v", i, err)
		}
	}
	for _, side := range protocol.Sides {
		ledger := w.Source(side.Outbound())
		for _, block := range ledger.Blocks {
			for _, hidden := range block.Logs {
				ledger.Hide = func(log types.Log) bool { return log.BlockHash == hidden.BlockHash && log.Index == hidden.Index }
				for i, read := range readers {
					if s, err := read(); err == nil && audit.Judge(s, 0, 0).String() != want[i] {
						t.Errorf("without a log of %s's block %d:\n%s", side, block.Number, audit.Judge(s, 0, 0))
					}
				}
			}
		}
		ledger.Hide = nil
	}
}

// Anyone can log a transfer of zero from the Vault, as often as a block has gas for.
func TestTokenLogsThatCannotBeReadAreReported(t *testing.T) {
	w := honest(t)
	for range 30 {
		w.Ashgrove.Submit(evmtest.Tx{From: mallory, To: vault.Token, Data: audittest.Dollar.PackTransferFrom(vault.Custodian, mallory, common.Big0)})
	}
	w.Ashgrove.Pass(3)
	contracts := w.Ledgers()
	contracts[protocol.Ashgrove].RPC = &bridgetest.Provider{Client: w.Ashgrove, Meter: new(bridgetest.Meter), MaxLogs: 20}
	s, err := new(audit.Replay).ReadNewest(t.Context(), contracts, w.Fresh())
	w.Must(err)
	if r := audit.Judge(s, 0, 0); !r.Sound || r.Ashgrove.Unread != 1 || !strings.Contains(r.String(), "too large to check") {
		t.Errorf("wrong report:\n%s", r)
	}
}

// lagging is a node that shows an old head for a number of requests.
type lagging struct {
	*evmtest.Node
	head     ethrpc.Header
	requests int
}

func (l *lagging) Head(ctx context.Context) (ethrpc.Header, error) {
	if l.requests--; l.requests >= 0 {
		return l.head, nil
	}
	return l.Node.Head(ctx)
}

func TestANodeThatIsBehindAccusesNobody(t *testing.T) {
	w := audittest.New(t, alice)
	ledgers, node := w.Ledgers(), &lagging{Node: w.Ashgrove, head: w.Ashgrove.Tip().Header}
	ledgers[protocol.Ashgrove].RPC = node
	w.Send(protocol.Deposits, alice, bob, ten)
	w.Relay()

	node.requests = 2
	s, err := audit.ReadNewest(t.Context(), ledgers, w.Fresh())
	if err != nil || !audit.Judge(s, 0, 0).Sound {
		t.Errorf("once it has caught up, the bridge should be sound (%v)", err)
	}

	node.requests = 1 << 30
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := audit.ReadNewest(ctx, ledgers, w.Fresh()); err == nil || !strings.Contains(err.Error(), "not keeping up") {
		t.Errorf("while it is stuck there should be no verdict, got %v", err)
	}
}
