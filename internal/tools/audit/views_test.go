package audit_test

import (
	"context"
	"errors"
	"math/big"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/internal/tools/history"
	"trestle.example/trestle/protocol"
)

// frozen is a node that goes on showing the blocks that a ledger has now.
func frozen(ledger *evmtest.Node) *evmtest.Node {
	chain := *ledger.Chain
	chain.Blocks, chain.History = slices.Clone(chain.Blocks), nil
	return &evmtest.Node{Chain: &chain}
}

// verdict is `trestle audit` without a range, and with one ledger's nodes replaced. Its waits take no time.
func verdict(t *testing.T, w *audittest.World, side protocol.Side, nodes ethrpc.Client) (report *audit.Report, err error) {
	contracts := w.Ledgers()
	contracts[side].RPC = nodes
	synctest.Test(t, func(t *testing.T) {
		var s *audit.Snapshot
		if s, err = audit.ReadNewest(t.Context(), contracts, w.Fresh()); err == nil {
			report = audit.Judge(s, 0, 0)
		}
	})
	return report, err
}

// growing is a node whose ledger makes a block whenever it is asked for its head.
type growing struct{ *evmtest.Node }

func (g growing) Head(ctx context.Context) (ethrpc.Header, error) {
	g.Pass(1)
	return g.Node.Head(ctx)
}

// A node that is behind during a reorg still shows the old branch, with as many entries in another order.
func TestANodeThatIsBehindDuringAReorgAccusesNobody(t *testing.T) {
	w := audittest.NewDeep(t, [3]uint32{8, 16, 32}, alice)
	fork := w.Ashgrove.Tip().Number
	w.Send(protocol.Deposits, alice, bob, ten)
	w.Send(protocol.Deposits, alice, bob, 2*ten)
	w.Ashgrove.Pass(4)
	behind := frozen(w.Ashgrove)

	w.Ashgrove.Rewind(fork) // six blocks
	w.Send(protocol.Deposits, alice, bob, 2*ten)
	w.Send(protocol.Deposits, alice, bob, ten)
	w.Ashgrove.Pass(7) // Both now have their eight confirmations.
	w.Relay()

	if r, err := verdict(t, w, protocol.Ashgrove, behind); !errors.Is(err, audit.ErrUnsettled) {
		t.Errorf("by that node alone there should be no verdict (%v):\n%s", err, r)
	}
	if r, err := verdict(t, w, protocol.Ashgrove, ethrpc.NewQuorum(behind, w.Ashgrove, w.Ashgrove)); err != nil || !r.Sound {
		t.Errorf("two nodes that keep up should outvote it (%v):\n%s", err, r)
	}
}

// The source's node is eight seconds behind, and the inbox's ledger stamps its blocks ten seconds early.
func TestANodeThatIsBehindAccusesNobodyWhenTheOtherLedgersClockIsSlow(t *testing.T) {
	w := audittest.New(t, alice)
	w.Brindle.Pass(20)
	w.Send(protocol.Payouts, alice, bob, ten)
	route := audittest.Deployment.Leg(protocol.Payouts)
	w.Ashgrove.Submit(evmtest.Tx{From: bob, To: vault.Bridge, Data: evmtest.Deliver(route, 0, route.Origin(), audittest.Signers, w.Waiting(protocol.Payouts)...)})
	w.Ashgrove.MinePending(w.Brindle.Tip().Time - 10)
	w.Brindle.SetLag(8 * time.Second)

	contracts := w.Ledgers()
	contracts[protocol.Ashgrove].RPC, contracts[protocol.Brindle].RPC = slow{w.Ashgrove}, growing{w.Brindle}
	synctest.Test(t, func(t *testing.T) {
		if s, err := audit.ReadNewest(t.Context(), contracts, w.Fresh()); err != nil || !audit.Judge(s, 0, 0).Sound {
			t.Errorf("an honest bridge is accused, or has no verdict (%v)", err)
		}
	})
}

// slow is growing for a ledger that goes by its own clock.
type slow struct{ *evmtest.Node }

func (s slow) Head(ctx context.Context) (ethrpc.Header, error) {
	s.MinePending(s.Tip().Time + 2)
	return s.Node.Head(ctx)
}

func TestAForgeryInThePlaceOfANewEntryIsNamedOnceThatIsFinal(t *testing.T) {
	w := audittest.NewDeep(t, [3]uint32{8, 16, 32}, alice)
	w.Send(protocol.Deposits, alice, bob, ten)
	final := w.Ashgrove.Tip().Number + 7
	w.Must(w.Deliver(protocol.Deposits, forgedMint))
	if r, err := verdict(t, w, protocol.Ashgrove, growing{w.Ashgrove}); err != nil || r.Shortfall != ten || r.Ashgrove.To != final {
		t.Errorf("want the theft named at block %d (%v):\n%s", final, err, r)
	}
}

// A node that is cut off from its ledger goes on answering, with its last block.
func TestANodeThatIsCutOffVouchesForNobody(t *testing.T) {
	w := honest(t)
	cutOff, forged := frozen(w.Brindle), forgedMint
	forged.Amount = protocol.DefaultLaneLimits.Max()
	w.Must(w.Deliver(protocol.Deposits, slices.Repeat([]protocol.Entry{forged}, 100)...))
	w.Ashgrove.Pass(1)
	w.Brindle.Pass(1)
	w.Ashgrove.Pass(1)
	if r, err := verdict(t, w, protocol.Brindle, ethrpc.NewSerialQuorum(cutOff, w.Brindle, w.Brindle)); !errors.Is(err, audit.ErrUnsettled) {
		t.Errorf("two nodes that show the forgery should outvote it (%v):\n%s", err, r)
	}
	// By itself it shows a bridge that was sound, and the report says when. A caller who knows of a later block gets no verdict.
	if r, err := verdict(t, w, protocol.Brindle, cutOff); err != nil || r.AsOf.BrindleHash != cutOff.Tip().Hash || r.AsOf.Brindle != cutOff.Tip().Number {
		t.Errorf("want a report as of its block (%v):\n%s", err, r)
	}
	synctest.Test(t, func(t *testing.T) {
		contracts, fresh := w.Ledgers(), w.Fresh()
		contracts[protocol.Brindle].RPC, fresh[protocol.Brindle].MinBlock = cutOff, w.Brindle.Tip().Number
		if _, err := audit.ReadNewest(t.Context(), contracts, fresh); ethrpc.ReasonOf(err) != ethrpc.CatchingUp {
			t.Errorf("short of the block that was asked for, it gives %v", err)
		}
	})

	w.Ashgrove.Wait(24 * 60 * 60)
	w.Ashgrove.Pass(1)
	w.Brindle.Pass(1)
	if r, err := verdict(t, w, protocol.Brindle, cutOff); !errors.Is(err, ethrpc.ErrCannotTell) {
		t.Errorf("the Vault is %s short, and with a node that is a day behind the audit says (%v):\n%s", w.Audit().Shortfall, err, r)
	}
}

func TestARangeThatEndsBeforeADeliverysSourceAccusesNobody(t *testing.T) {
	w := audittest.New(t, alice)
	before := w.Ashgrove.Tip().Number
	w.Send(protocol.Deposits, alice, bob, ten)
	w.Relay()
	if _, err := audit.Read(t.Context(), w.Ledgers(), audit.Heights{&before, &w.Brindle.Tip().Number}); err == nil || !strings.Contains(err.Error(), "name a later block") {
		t.Errorf("there should be no verdict, got %v", err)
	}
}

func TestAMissingLogChangesNeitherTheVerdictNorThePlan(t *testing.T) {
	t.Run("an old Resumed, while the bridge is paused", func(t *testing.T) {
		w := audittest.New(t, alice)
		w.Send(protocol.Payouts, alice, bob, ten)
		w.Relay()
		w.Brindle.Rewind(0) // too deep: the payout is written off
		w.Repair()
		w.Resume()
		w.Send(protocol.Payouts, alice, bob, ten) // next month's
		w.OnBoth(bridge.Endpoint.PackPause())
		hideEachLog(t, w)

		w.Brindle.Hide = func(log types.Log) bool { return log.Topics[0] == bridge.ResumedTopic }
		if r := w.Audit(); !r.Sound || r.InFlight.Payouts != ten {
			t.Errorf("the plan voids %d honest burn, and the audit says:\n%s", w.Plan().Vault.Lanes[0].Voids, r)
		}
	})

	// The refund is voided as a second copy of a deposit that was minted. Then a reorg undoes the mint.
	t.Run("the Parked of a debt that was voided", func(t *testing.T) {
		w := audittest.New(t, alice)
		w.Send(protocol.Deposits, alice, bob, ten)
		w.Relay()
		for _, amount := range []protocol.Amount{3 * ten, 2 * ten} { // One true debt is paid, and one stands.
			w.Issue(audittest.Dollar.PackUnBlacklist(alice))
			_ = w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(alice)) // It reverts if nothing is owed.
			w.Issue(audittest.Dollar.PackBlacklist(alice))
			w.Send(protocol.Payouts, alice, alice, 200*amount)
			w.Relay()
		}
		w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Refund, Sender: bob, Recipient: alice, Amount: ten}))
		w.Repair()
		w.Resume()
		w.OnBoth(bridge.Endpoint.PackPause())
		w.Brindle.Rewind(0)
		for _, amount := range []protocol.Amount{3 * ten, 2 * ten} {
			w.Send(protocol.Payouts, alice, alice, 200*amount)
		}
		if r := w.Audit(); r.InFlight.Deposits != 0 || !slices.Equal(w.Plan().WrongDebts, []history.WrongDebt{{Creditor: alice, Missing: ten}}) {
			t.Fatalf("with every log, the refund should be restored:\n%s", r)
		}
		hideEachLog(t, w)
	})

	t.Run("a Transfer of the dollar", func(t *testing.T) {
		w := audittest.New(t, alice)
		w.Send(protocol.Deposits, alice, bob, ten)
		w.Relay()
		w.Ashgrove.Hide = func(log types.Log) bool { return log.Address == vault.Token }
		for _, r := range []*audit.Report{w.Audit(), w.FullAudit()} {
			if !r.Sound || len(r.History) > 0 {
				t.Errorf("a loss is invented:\n%s", r)
			}
		}
	})

	t.Run("the Transfer that emptied the Vault", func(t *testing.T) {
		w := honest(t)
		all := big.NewInt(int64(audittest.Opening - 8*ten))
		w.Must(w.Ashgrove.Mine(evmtest.Tx{From: vault.Custodian, To: vault.Token, Data: audittest.Dollar.PackTransfer(mallory, all)}))
		emptied := w.Ashgrove.Tip().Number
		w.Issue(audittest.Dollar.PackMint(vault.Custodian, all))
		for _, hidden := range []uint64{0, emptied} {
			w.Ashgrove.Hide = func(log types.Log) bool { return hidden != 0 && log.BlockNumber == hidden }
			if r := w.FullAudit(); len(r.History) != 1 || !strings.Contains(r.History[0].Text, " "+protocol.Amount(all.Uint64()).String()+" ") {
				t.Errorf("P3 did not hold at block %d, and the audit says:\n%s", emptied, r)
			}
		}
	})
}

// A wrong repair has voided a true debt, so the audit has to check the creditor's record.
func TestABlockFullOfOneCreditorsDebtsDoesNotPreventARepair(t *testing.T) {
	const mostLogs = 100
	w := audittest.New(t, alice)
	w.Issue(audittest.Dollar.PackBlacklist(blocked))
	w.Send(protocol.Payouts, alice, blocked, ten)
	w.Relay()
	w.OnBoth(bridge.Endpoint.PackPause())
	w.Strike(blocked, 0, ten)
	w.Resume()
	for range 2 {
		for range 2 * mostLogs {
			w.Send(protocol.Payouts, alice, blocked, protocol.Unit)
		}
		w.Relay()
	}

	contracts := w.Ledgers()
	contracts[protocol.Ashgrove].RPC = &bridgetest.Provider{Client: w.Ashgrove, Meter: new(bridgetest.Meter), MaxLogs: mostLogs}
	s, err := audit.Read(t.Context(), contracts, audit.Heights{&w.Ashgrove.Tip().Number, &w.Brindle.Tip().Number})
	w.Must(err)
	if r := audit.Judge(s, 0, 0); r.String() != w.Audit().String() || r.InFlight.Payouts != 0 || !slices.Equal(s.Reconciliation.WrongDebts, []history.WrongDebt{{Creditor: blocked, Missing: ten}}) {
		t.Errorf("the voided sum should be restored:\n%s", r)
	}
}

// Anyone may pay any debt, so a thief can have them all paid in one block while a forged one stands.
func TestABlockFullOfPaidDebtsDoesNotPreventARepair(t *testing.T) {
	const mostLogs = 100
	w := audittest.New(t, alice)
	creditors := []common.Address{bob}
	for i := range mostLogs {
		creditors = append(creditors, common.Address{0xcc, byte(i)})
	}
	for _, creditor := range creditors[1:] {
		w.Issue(audittest.Dollar.PackBlacklist(creditor))
		w.Send(protocol.Payouts, alice, creditor, ten)
		w.Relay()
	}
	for _, creditor := range []common.Address{bob, blocked} {
		w.Issue(audittest.Dollar.PackBlacklist(creditor))
		w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: creditor, Amount: ten}))
	}
	for _, creditor := range creditors {
		w.Issue(audittest.Dollar.PackUnBlacklist(creditor))
	}
	for _, creditor := range creditors {
		w.Ashgrove.Submit(evmtest.Tx{From: mallory, To: vault.Bridge, Data: bridge.Endpoint.PackPayDebt(creditor)})
	}
	w.Ashgrove.Pass(3)

	contracts, tips := w.Ledgers(), audit.Heights{&w.Ashgrove.Tip().Number, &w.Brindle.Tip().Number}
	contracts[protocol.Ashgrove].RPC = &bridgetest.Provider{Client: w.Ashgrove, Meter: new(bridgetest.Meter), MaxLogs: mostLogs}
	s, err := audit.Read(t.Context(), contracts, tips)
	w.Must(err)
	if r := audit.Judge(s, 0, 0); r.String() != w.Audit().String() || r.Shortfall != ten || len(s.Reconciliation.WrongDebts) != 1 {
		t.Errorf("one forged debt was paid, and one stands:\n%s", r)
	}
	s, err = new(audit.Replay).Read(t.Context(), contracts, tips)
	w.Must(err)
	if r := audit.Judge(s, 0, 0); !reflect.DeepEqual(r.Faults, w.FullAudit().Faults) || r.Ashgrove.Unread != 1 {
		t.Errorf("the replay finds:\n%s", r)
	}
}

// It takes a token that refuses a payout and allows the debt's payment in one block, as one that needs more than the payout's gas does.
func TestABlockFullOfPaymentsToAForgedCreditorDoesNotPreventARepair(t *testing.T) {
	const mostLogs = 20
	w, route := audittest.New(t, alice), audittest.Deployment.Leg(protocol.Payouts)
	forged, cursors := protocol.Entry{Kind: protocol.Burn, Recipient: bob, Amount: ten}, route.Origin()
	for range mostLogs + 1 {
		w.Ashgrove.Submit(evmtest.Tx{From: audittest.Admin, To: vault.Token, Data: audittest.Dollar.PackBlacklist(bob)})
		w.Ashgrove.Submit(evmtest.Tx{From: mallory, To: vault.Bridge, Data: evmtest.Deliver(route, 0, cursors, audittest.Signers, forged)})
		w.Ashgrove.Submit(evmtest.Tx{From: audittest.Admin, To: vault.Token, Data: audittest.Dollar.PackUnBlacklist(bob)})
		w.Ashgrove.Submit(evmtest.Tx{From: mallory, To: vault.Bridge, Data: bridge.Endpoint.PackPayDebt(bob)})
		cursors[0] = cursors[0].Extend(forged)
	}
	w.Ashgrove.Pass(1)
	contracts := w.Ledgers()
	contracts[protocol.Ashgrove].RPC = mostPayments{w.Ashgrove, mostLogs}
	tips := audit.Heights{&w.Ashgrove.Tip().Number, &w.Brindle.Tip().Number}
	s, err := audit.Read(t.Context(), contracts, tips)
	w.Must(err)
	if r := audit.Judge(s, 0, 0); r.String() != w.Audit().String() || r.Shortfall != (mostLogs+1)*ten {
		t.Errorf("every forged debt was paid:\n%s", r)
	}
	s, err = new(audit.Replay).Read(t.Context(), contracts, tips)
	w.Must(err)
	if r := audit.Judge(s, 0, 0); r.String() != w.FullAudit().String() {
		t.Errorf("the replay finds:\n%s", r)
	}
}

// mostPayments is a node with a limit on the DebtPaid logs of a reply.
type mostPayments struct {
	ethrpc.Client
	limit int
}

func (m mostPayments) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	logs, err := m.Client.Logs(ctx, query)
	if len(logs) > m.limit && query.Topics[0][0] == bridge.DebtPaidTopic {
		return nil, bridgetest.Refusal("the response is too large")
	}
	return logs, err
}

// fast is a node that shows a ledger's blocks one at a time, while its time passes.
type fast struct {
	*evmtest.Node
	ledger *evmtest.Node
	now    time.Time
}

func (f *fast) Head(ctx context.Context) (ethrpc.Header, error) {
	if shown := len(f.Blocks); shown < len(f.ledger.Blocks) {
		f.Blocks, f.now = f.ledger.Blocks[:shown+1], f.now.Add(time.Second)
	}
	return f.Node.Head(ctx)
}

// The source stamps its blocks twenty seconds late, and its node is fifteen seconds behind.
func TestANodeThatIsBehindAccusesNobodyWhenItsOwnLedgersClockIsFast(t *testing.T) {
	w := audittest.New(t, alice)
	w.Brindle.Pass(30)
	node := &fast{Node: frozen(w.Brindle), ledger: w.Brindle}
	w.Brindle.Pass(14)
	w.Send(protocol.Payouts, alice, bob, ten)
	node.now = time.Unix(int64(w.Brindle.Tip().Time)-20, 0)
	route := audittest.Deployment.Leg(protocol.Payouts)
	w.Ashgrove.Submit(evmtest.Tx{From: bob, To: vault.Bridge, Data: evmtest.Deliver(route, 0, route.Origin(), audittest.Signers, w.Waiting(protocol.Payouts)...)})
	w.Ashgrove.MinePending(w.Brindle.Tip().Time - 20)

	contracts, fresh := w.Ledgers(), audit.Bounds{Now: func() time.Time { return node.now }}
	contracts[protocol.Ashgrove].RPC, contracts[protocol.Brindle].RPC = slow{w.Ashgrove}, node
	synctest.Test(t, func(t *testing.T) {
		if s, err := audit.ReadNewest(t.Context(), contracts, audit.Freshness{fresh, fresh}); err != nil || !audit.Judge(s, 0, 0).Sound {
			t.Errorf("an honest bridge is accused, or has no verdict (%v)", err)
		}
	})
}

func TestARangeThatEndsAtALaggingNodesHeadAccusesNobody(t *testing.T) {
	rangeOn := func(t *testing.T, w *audittest.World, behind *evmtest.Node, nodes ethrpc.Client) (err error) {
		contracts := w.Ledgers()
		contracts[protocol.Ashgrove].RPC, contracts[protocol.Brindle].RPC = nodes, growing{w.Brindle}
		synctest.Test(t, func(t *testing.T) {
			var s *audit.Snapshot
			if s, err = audit.Read(t.Context(), contracts, audit.Heights{new(behind.Tip().Number), new(w.Brindle.Tip().Number)}); err == nil {
				err = s.ConfirmFaults(t.Context(), w.Fresh())
			}
		})
		return err
	}
	t.Run("before a delivery's source", func(t *testing.T) {
		w := audittest.New(t, alice)
		behind := frozen(w.Ashgrove)
		w.Send(protocol.Deposits, alice, bob, ten)
		w.Relay()
		catchingUp := &lagging{Node: w.Ashgrove, head: behind.Tip().Header, requests: 2}
		for _, nodes := range []ethrpc.Client{behind, catchingUp} {
			if rangeOn(t, w, behind, nodes) == nil {
				t.Error("there should be no verdict")
			}
		}
	})
	t.Run("on a branch that was replaced", func(t *testing.T) {
		w := audittest.NewDeep(t, [3]uint32{8, 16, 32}, alice)
		fork := w.Ashgrove.Tip().Number
		w.Send(protocol.Deposits, alice, bob, ten)
		behind := frozen(w.Ashgrove)
		w.Ashgrove.Rewind(fork)
		w.Send(protocol.Deposits, alice, bob, 2*ten)
		w.Ashgrove.Pass(7)
		w.Relay()
		if rangeOn(t, w, behind, behind) == nil {
			t.Error("there should be no verdict")
		}
		contracts := w.Ledgers()
		contracts[protocol.Ashgrove].RPC = ethrpc.NewQuorum(behind, w.Ashgrove, w.Ashgrove)
		s, err := audit.Read(t.Context(), contracts, audit.Heights{new(behind.Tip().Number), new(w.Brindle.Tip().Number)})
		if w.Must(err); !audit.Judge(s, 0, 0).Sound || s.Ledgers[protocol.Ashgrove].Head.Hash == behind.Tip().Hash {
			t.Errorf("two nodes that keep up should outvote it:\n%s", audit.Judge(s, 0, 0))
		}
	})
	t.Run("but a theft is named", func(t *testing.T) {
		w := audittest.New(t, alice)
		w.Must(w.Deliver(protocol.Deposits, forgedMint))
		w.Must(rangeOn(t, w, w.Ashgrove, growing{w.Ashgrove}))
	})
}

// No hash or count covers the token's logs, and a pruned node has no old balance.
func TestAPastLossIsListedIfTheNodeHidesItsRefillToo(t *testing.T) {
	w := honest(t)
	before, million := w.Ashgrove.Tip().Number, big.NewInt(int64(1_000_000*protocol.Unit))
	w.Must(w.Ashgrove.Mine(evmtest.Tx{From: vault.Custodian, To: vault.Token, Data: audittest.Dollar.PackTransfer(mallory, million)}))
	w.Issue(audittest.Dollar.PackMint(vault.Custodian, million))
	w.Ashgrove.Hide = func(log types.Log) bool { return log.BlockNumber > before }
	if r := w.FullAudit(); len(r.History) != 1 || r.History[0].Block != before+1 || !strings.Contains(r.String(), "fell by 1000000 ") || r.Ashgrove.Unproved != 0 {
		t.Errorf("the history should list the loss:\n%s", r)
	}

	w.Ashgrove.Pass(10)
	for kept := uint64(1); kept < 16; kept++ {
		w.Ashgrove.KeepsStates = kept
		r := w.FullAudit()
		blocks, isKept := w.Ashgrove.Tip().Number-vault.DeployedAt, w.Ashgrove.Tip().Number-kept < before
		if (len(r.History) == 1) != isKept || r.Ashgrove.Unproved != blocks-(kept-1) || !strings.Contains(r.String(), "cannot tell if every past loss is listed") {
			t.Errorf("a node with %d states gives:\n%s", kept, r)
		}
	}
}

// young is a node of a chain on which nothing had been deployed before a block.
type young struct {
	*evmtest.Node
	since uint64
	early *int // counts the calls before that
}

func (y young) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	if header, err := y.HeaderByHash(ctx, at); err == nil && header.Number < y.since {
		*y.early++
		return nil, nil
	}
	return y.Node.Call(ctx, call, at)
}

func TestAReplayByAddressesWeighsNoBlockBeforeTheVault(t *testing.T) {
	w := audittest.New(t, alice)
	w.Ashgrove.Pass(1000)
	contracts, node := w.Ledgers(), young{w.Ashgrove, w.Ashgrove.Tip().Number, new(int)}
	contracts[protocol.Ashgrove].RPC, contracts[protocol.Ashgrove].DeployedAt = node, 0
	w.Send(protocol.Deposits, alice, bob, ten)
	s, err := new(audit.Replay).Read(t.Context(), contracts, audit.Heights{&w.Ashgrove.Tip().Number, &w.Brindle.Tip().Number})
	w.Must(err)
	if r := audit.Judge(s, 0, 0); !r.Sound || r.Ashgrove.Unproved > 0 || *node.early > 100 {
		t.Errorf("after %d calls about earlier blocks:\n%s", *node.early, r)
	}
}

// Bug recovery-83. A forged debt of ten is paid, in whole or in part, and a true one of twenty follows. Calls made by hand then
// void and restore sums, so that the debt would be right if the payment had not been made.
func TestAMissingPaymentDoesNotMakeAWrongVoidLookRight(t *testing.T) {
	for name, c := range map[string]struct {
		paid protocol.Amount
		sums []int64
	}{
		"as much is voided as was forged":         {ten, []int64{int64(ten)}},
		"more is voided":                          {ten, []int64{int64(2 * ten)}},
		"a part is paid, and too little restored": {ten / 2, []int64{int64(ten / 2), int64(ten), -int64(ten / 2)}},
	} {
		t.Run(name, func(t *testing.T) {
			w := audittest.New(t, alice)
			w.Give(audittest.Opening)
			w.Issue(audittest.Dollar.PackBlacklist(bob))
			w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Sender: mallory, Recipient: bob, Amount: ten}))
			w.Issue(audittest.Dollar.PackUnBlacklist(bob))
			w.Ashgrove.LimitTransfers(vault.Token, uint64(c.paid))
			w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(bob)))
			w.Issue(audittest.Dollar.PackBlacklist(bob))
			w.Send(protocol.Payouts, alice, bob, 2*ten)
			w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Sender: alice, Recipient: bob, Amount: 2 * ten}))
			for _, sum := range c.sums {
				w.OnBoth(bridge.Endpoint.PackPause())
				if sum > 0 {
					w.Strike(bob, 0, protocol.Amount(sum))
				} else {
					w.Restore(bob, protocol.Amount(-sum))
				}
				w.Resume()
			}
			if r := w.Audit(); !strings.Contains(r.String(), "that was truly owed to "+bob.Hex()) {
				t.Fatalf("a true debt is struck, and the audit says:\n%s", r)
			}
			hideEachLog(t, w)
		})
	}
}

// Bugs recovery-86 and -89. A payout is repeated and paid while Bob is owed nothing, and that loss is made good. A call made by hand
// strikes a later, true debt, and another debt follows. Before all that, an equal debt was parked and paid in one block.
func TestAMissingParkedPayoutDoesNotMakeAWrongVoidLookRight(t *testing.T) {
	const large = 2_000 * protocol.Unit // The other payouts are in another lane, whose deliveries the audit need not read.
	w := audittest.New(t, alice)
	w.Give(large)
	byHand := func(to bindings.Tally, struck protocol.Amount) {
		w.OnBoth(bridge.Endpoint.PackPause())
		w.Strike(bob, 0, struck)
		call := evmtest.EmptyRepair(protocol.Ashgrove, w.Status(protocol.Ashgrove))
		call.Basis, call.Cursors[1], call.Values[1] = w.Plan().Basis, bindings.Position{Count: to.Count, Hash: to.Hash}, to.Value
		w.Must(w.Execute(protocol.Payouts, bridge.Inbox.PackRepair(call)))
		w.Resume()
		w.Relay()
	}
	burn := func(amount protocol.Amount) uint64 {
		w.Send(protocol.Payouts, alice, bob, amount)
		w.Relay()
		return w.Ashgrove.Tip().Number
	}
	w.Issue(audittest.Dollar.PackBlacklist(bob))
	paidAt := burn(ten)
	w.Issue(audittest.Dollar.PackUnBlacklist(bob))
	w.Must(w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(bob)))
	for _, tx := range w.Ashgrove.Rewind(paidAt - 1) {
		w.Ashgrove.Submit(tx)
	}
	w.Ashgrove.Pass(1)

	start := w.Status(protocol.Ashgrove).Cursors[1]
	burn(large)
	byHand(start, 0)
	w.Repair()
	w.Resume()
	w.Issue(audittest.Dollar.PackBlacklist(bob))
	burn(ten)
	byHand(w.Status(protocol.Ashgrove).Cursors[1], ten)
	burn(ten)
	w.Ashgrove.Pass(1)
	if r := w.Audit(); r.Sound || r.Owed != ten {
		t.Fatalf("a true debt is voided, and the audit says:\n%s", r)
	}
	hideEachLog(t, w)
}
