package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// A view stands still at its block, as a node does that has been cut off. The deposit is minted 20 s before the question.
func TestALoneNodeThatIsCutOffDoesNotPassForCurrent(t *testing.T) {
	w := audittest.New(t, sender)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	w.Brindle.Pass(1)
	c := &Client{deployment: audittest.Deployment}
	cutOff := func(side protocol.Side) *endpoint {
		end := w.End(side)
		end.RPC = must.Get(ethrpc.Current(t.Context(), end.RPC, anyAge))
		return &endpoint{Bridge: end, contract: end.Bridge, nodes: ethrpc.Dial(end.ChainID, "unused:"), maxHeadAge: defaultMaxHeadAge}
	}
	c.ashgrove, c.brindle = cutOff(protocol.Ashgrove), cutOff(protocol.Brindle)
	w.Relay()
	if got := statusOf(t, w, protocol.Deposits, 1); got.Stage != transfer.Minted {
		t.Fatalf("through current nodes it is %s", got.Stage)
	}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Unix(int64(w.Brindle.Tip().Time), 0).Add(20 * time.Second)))
		if got, err := c.StatusOf(t.Context(), transfer.ID{Direction: protocol.Deposits, Number: 1}); err == nil {
			t.Errorf("a minted deposit is %s", got.Stage)
		}
	})
}

// resuming is a node that stands still until some time, and then has a later block.
type resuming struct {
	*evmtest.Node
	before ethrpc.Header
	at     time.Time
}

func (r resuming) Head(ctx context.Context) (ethrpc.Header, error) {
	if time.Now().Before(r.at) {
		return r.before, nil
	}
	return r.Node.Head(ctx)
}

func TestNothingButWhatIsFinalRestsOnABlockFromBeforeTheQuestion(t *testing.T) {
	t.Parallel()
	w, order := audittest.NewDeep(t, [3]uint32{3, 3, 3}, sender), Deposit(creditor, protocol.Unit, "rent")
	w.Send(protocol.Payouts, sender, creditor, protocol.Unit)
	w.Brindle.Pass(3)
	w.Relay()
	w.Ashgrove.Pass(3)
	w.Must(w.Ashgrove.Mine(evmtest.Tx{
		From: sender, To: audittest.Deployment.Ashgrove.Bridge,
		Data: vault.PackDepositMany([]bindings.IVaultDeposit{order.asDeposit()}, new(paymentLookup).sequence()),
	}))
	before := [...]ethrpc.Header{w.Ashgrove.Tip().Header, w.Brindle.Tip().Header}
	asked := time.Unix(int64(max(before[0].Time, before[1].Time)), 0).Add(5 * time.Second)
	for _, side := range protocol.Sides {
		w.Source(side.Outbound()).MinePending(uint64(asked.Unix()) + 10)
	}
	statusOf := func(direction protocol.Direction) func(context.Context, *Client) error {
		return func(ctx context.Context, c *Client) error {
			_, err := c.StatusOf(ctx, transfer.ID{Direction: direction, Number: 1})
			return err
		}
	}
	for name, ask := range map[string]func(context.Context, *Client) error{
		"final":   statusOf(protocol.Payouts),
		"status":  statusOf(protocol.Deposits),
		"balance": func(ctx context.Context, c *Client) error { _, err := c.Balance(ctx, sender); return err },
		"quote":   func(ctx context.Context, c *Client) error { _, err := c.Quote(ctx, protocol.Deposits, 1); return err },
		"new block": func(ctx context.Context, c *Client) error {
			return ethrpc.AwaitNewBlock(ctx, c.ashgrove.RPC, ethrpc.Freshness{})
		},
		"refusal": func(ctx context.Context, c *Client) error {
			_, err := c.Authorize(ctx, evmtest.Key(9), order, time.Hour)
			return err
		},
		"paid already": func(ctx context.Context, c *Client) error {
			_, err := c.Submit(ctx, evmtest.Key(9), Authorization{Order: order, From: sender})
			return err
		},
	} {
		for _, cutFor := range []time.Duration{10 * time.Second, time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(asked))
				at := func(side protocol.Side) *endpoint {
					end := w.End(side)
					end.RPC = resuming{w.Source(side.Outbound()), before[side], asked.Add(cutFor)}
					return &endpoint{Bridge: end, contract: end.Bridge, nodes: ethrpc.Dial(end.ChainID, "unused:"), maxHeadAge: defaultMaxHeadAge}
				}
				err := ask(t.Context(), &Client{deployment: audittest.Deployment, ashgrove: at(protocol.Ashgrove), brindle: at(protocol.Brindle)})
				took, isRight := time.Since(asked), false
				switch {
				case name == "final":
					isRight = err == nil && took == 0
				case cutFor == time.Hour:
					isRight = errors.Is(err, ErrCannotTell) && !errors.Is(err, ErrRefused)
				default:
					isRight = took >= cutFor && took <= cutFor+2*recheckEvery && (err == nil && name != "refusal" || name == "refusal" && errors.Is(err, ErrRefused))
				}
				if !isRight {
					t.Errorf("%s, with the nodes cut off for %s: after %s, %v", name, cutFor, took, err)
				}
			})
		}
	}
}

// askOnIdleLedgers asks about a minted deposit, through a node of Brindle that was cut off before the mint, or through a current
// one. Each signer adds its lead to the true height, and one that has none is down.
func askOnIdleLedgers(t *testing.T, isCutOff bool, leads ...int64) (got transfer.Transfer, err error) {
	w := audittest.New(t, sender)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	brindle := cloneOf(w.Brindle)
	if w.Relay(); !isCutOff {
		brindle = w.Brindle
	}
	return askThrough(t, w, brindle, leads...)
}

func askThrough(t *testing.T, w *audittest.World, brindle *evmtest.Node, leads ...int64) (got transfer.Transfer, err error) {
	var confirmed [len(protocol.Sides)]bool
	for _, side := range protocol.Sides {
		signers := []string{"unused:1", "unused:2", "unused:3", "unused:4", "unused:5"}
		for i, lead := range leads {
			if side == protocol.Ashgrove && lead < 0 && len(leads) == len(signers) { // Only Brindle's nodes are cut off.
				lead = 0
			}
			height := uint64(int64(w.Source(side.Outbound()).Tip().Number) + lead)
			header, _ := w.Source(side.Outbound()).HeaderByNumber(t.Context(), height)
			page := protocol.Page{Height: height, Head: height, HeadHash: header.Hash}
			signer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(page) }))
			t.Cleanup(signer.Close)
			signers[i] = signer.URL
		}
		for range 10 { // A feed that takes 2 s counts as down.
			head := must.Get(ethrpc.Current(t.Context(), [...]*evmtest.Node{w.Ashgrove, brindle}[side], anyAge))
			if confirmed[side] = (feed.Reader{}).ConfirmHead(t.Context(), signers, side, head); confirmed[side] {
				break
			}
		}
	}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Unix(int64(w.Brindle.Tip().Time), 0).Add(10 * time.Minute)))
		at := func(side protocol.Side, ledger ethrpc.Client) *endpoint {
			return &endpoint{
				Bridge: bridge.Bridge{RPC: ledger, End: w.End(side).End}, contract: w.End(side).Bridge, nodes: ethrpc.Dial(1, "unused:"),
				maxHeadAge: time.Hour, signersConfirm: func(*ethrpc.View) bool { return confirmed[side] },
			}
		}
		c := &Client{deployment: audittest.Deployment, ashgrove: at(protocol.Ashgrove, w.Ashgrove), brindle: at(protocol.Brindle, brindle)}
		if got, err = c.StatusOf(t.Context(), transfer.ID{Direction: protocol.Deposits, Number: 1}); err == nil && got.Stage == transfer.Minted {
			_, err = c.Balance(t.Context(), creditor)
		}
	})
	return got, err
}

func TestANodeOfAnIdleLedgerThatIsCutOffDoesNotPassForCurrent(t *testing.T) {
	t.Parallel()
	for _, leads := range [][]int64{{0, 0, 0}, {-1, -1, 0, 0, 0}, {1 << 40, 1 << 40, 0, 0, 0}} {
		if got, err := askOnIdleLedgers(t, true, leads...); !errors.Is(err, ErrCannotTell) {
			t.Errorf("with the signers ahead by %v, a minted deposit is %s: %v", leads, got.Stage, err)
		}
		if got, err := askOnIdleLedgers(t, false, leads...); err != nil || got.Stage != transfer.Minted {
			t.Errorf("with the signers ahead by %v, a current node says %s: %v", leads, got.Stage, err)
		}
	}
}

func TestANodeOfAnIdleLedgerThatIsCutOffDoesNotPassForCurrentWithoutSigners(t *testing.T) {
	t.Parallel()
	for _, leads := range [][]int64{{}, {0, 0}, {-1, -1}, {-1, -1, 0}, {-1, -1, 0, 0}} {
		if got, err := askOnIdleLedgers(t, true, leads...); !errors.Is(err, ErrCannotTell) {
			t.Errorf("with the signers ahead by %v, a minted deposit is %s: %v", leads, got.Stage, err)
		}
	}
}

func TestANodeOfAnIdleLedgerThatIsCutOffWithThreeSignersDoesNotPassForCurrent(t *testing.T) {
	t.Parallel()
	for _, leads := range [][]int64{{-1, -1, -1, 0, 0}, {-1, -1, -1, -1, 0}} {
		if got, err := askOnIdleLedgers(t, true, leads...); !errors.Is(err, ErrCannotTell) {
			t.Errorf("with the signers ahead by %v, a minted deposit is %s: %v", leads, got.Stage, err)
		}
	}
}

// The others are on a branch that is as long as the nodes', or shorter.
func TestOneSignerOnAnotherBranchOfAnIdleLedgerHasAVeto(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, sender)
	w.Brindle.Pass(3)
	view := must.Get(ethrpc.Current(t.Context(), w.Brindle, anyAge))
	for behind := range uint64(2) {
		var signers []string
		for i := range 4 {
			page := protocol.Page{Head: view.Block.Number, HeadHash: view.Block.Hash}
			if i == 3 {
				page = protocol.Page{Head: view.Block.Number - behind, HeadHash: common.Hash{1}}
			}
			signer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(page) }))
			t.Cleanup(signer.Close)
			signers = append(signers, signer.URL)
		}
		if (feed.Reader{}).ConfirmHead(t.Context(), signers, protocol.Brindle, view) {
			t.Errorf("the head is confirmed against a branch that is shorter by %d", behind)
		}
	}
}

func TestANodeOfAnIdleLedgerThatIsCutOffWithEverySignerDoesNotPassForCurrent(t *testing.T) {
	t.Parallel()
	var found error
	if got, err := askOnIdleLedgers(t, true, -1, -1, -1, -1, -1); err == nil {
		if found = fmt.Errorf("a minted deposit is %s", got.Stage); got.AsOf.IsZero() {
			t.Error("the answer is not even dated")
		}
	}
	knownbug.Expect(t, "clients-28", "a minted deposit is signing", found)
}

func TestAnIdleLedgerIsShownToBeCurrentByANewBlockOrByTheSignersAskedAgain(t *testing.T) {
	for name, c := range map[string]struct{ signers, block uint64 }{"a new block": {0, 8}, "a shorter branch": {7, 7}} {
		var news absence
		for i, want := range []bool{false, true} {
			number, theirs := []uint64{7, c.block}[i], []uint64{9, c.signers}[i]
			head := ethrpc.Header{Number: number, Hash: [32]byte{byte(number)}, Time: uint64(time.Now().Unix())}
			at := &endpoint{view: &ethrpc.View{Block: head}, maxHeadAge: time.Hour, signersConfirm: func(v *ethrpc.View) bool { return v.Block.Hash == common.Hash{byte(theirs)} }}
			if got, _ := news.showsCurrent(views{at, at}, protocol.Brindle); got != want {
				t.Errorf("with %s, look %d gave %t", name, i, got)
			}
		}
	}
}

func TestANodeOfAnIdleLedgerThatIsCutOffOnAReplacedBranchDoesNotPassForCurrent(t *testing.T) {
	t.Parallel()
	for longerBy := range 2 {
		w := audittest.New(t, sender)
		w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
		replaced := cloneOf(w.Brindle)
		for w.Relay(); replaced.Tip().Number < w.Brindle.Tip().Number+uint64(longerBy); {
			replaced.MinePending(replaced.Tip().Time + 1)
		}
		replaced.Reorg(1, false) // A clone would repeat the hash of the original's next block.
		if got, err := askThrough(t, w, replaced, 0, 0, 0, 0, 0); !errors.Is(err, ErrCannotTell) {
			t.Errorf("on a branch that is longer by %d, a minted deposit is %s: %v", longerBy, got.Stage, err)
		}
	}
}

func TestALiarsClockDoesNotHoldAWaitOnceTheOtherSignersAreBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked := time.Now()
		clock := &signersClock{ask: func() feed.Lead {
			if time.Since(asked) < time.Second {
				return feed.Lead{By: 1_000 * time.Hour, IsWitnessed: true}
			}
			return feed.Lead{IsWitnessed: true}
		}}
		for range 2 * clockKeeps / time.Second {
			clock.correct(asked)
			time.Sleep(time.Second)
		}
		if got, isKnown := clock.correct(asked); !isKnown || !got.Equal(asked) {
			t.Errorf("it still waits for a block of %s", got)
		}
	})
}
