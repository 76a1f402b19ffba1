package admin

import (
	"errors"
	"flag"
	"fmt"
	"math/big"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/protocol"
)

var (
	thief = common.Address{0xbd}
	moves = flag.Uint64("moves", 24, "how many random moves to play")
)

// inBubble spares a subtest the audit's waits.
func inBubble(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, test)
	})
}

// halfway is a move of which one ledger has handed over.
type halfway struct {
	*world
	next Bridge
	move Move
}

func closed(w *world) *halfway {
	h := &halfway{world: w, move: Move{From: w.bridge, To: closeForASuccessor(w)}}
	for side, old := range w.bridge {
		h.next[side] = &Contract{Side: old.Side, End: h.move.To.End(old.Side), Nodes: old.Nodes, Fresh: old.Fresh}
	}
	return h
}

func (h *halfway) status(c *Contract) bridge.Status { return c.read(h.t.Context()).status }

func (h *halfway) call(c *Contract, from common.Address, data []byte) {
	h.t.Helper()
	h.Must(h.mine(from, Call{Contract: c, To: c.End.Bridge, Data: data}))
}

// handOver makes one call.
func (h *halfway) handOver(side protocol.Side) {
	h.t.Helper()
	digest := h.bridge[side].read(h.t.Context()).handoverStatement().Digest
	h.call(h.bridge[side], theAdmin, endpoint.PackHandOver(evmtest.Sign(digest, audittest.Signers...)))
}

func (h *halfway) deliver(b Bridge, side protocol.Side, entries ...protocol.Entry) {
	h.t.Helper()
	status, route := h.status(b[side]), protocol.Deployment{Ashgrove: b[0].End, Brindle: b[1].End}.Route(side.Inbound())
	h.call(b[side], thief, evmtest.Deliver(route, status.Epoch, status.Consumed(), audittest.Signers, entries...))
}

func (h *halfway) audit(b Bridge) *audit.Report {
	h.t.Helper()
	s, err := new(audit.Replay).Read(h.t.Context(), b.ForAudit(), audit.Heights{&h.Ashgrove.Tip().Number, &h.Brindle.Tip().Number})
	h.Must(err)
	return audit.Judge(s, 0, 0)
}

func (h *halfway) balance(side protocol.Side, of common.Address) protocol.Amount {
	end := h.End(side)
	has, err := bridge.View(h.t.Context(), end.RPC, end.Token, h.Source(side.Outbound()).Tip().Hash, audittest.Dollar.PackBalanceOf(of), audittest.Dollar.UnpackBalanceOf)
	h.Must(err)
	return protocol.Amount(has.Uint64())
}

func (h *halfway) finishMoving() {
	for h.status(h.bridge[protocol.Ashgrove]).InPhase() == bridge.Retired && h.status(h.next[protocol.Ashgrove]).InPhase() == bridge.Waiting {
		h.call(h.bridge[protocol.Ashgrove], thief, endpoint.PackHandOver(nil))
	}
}

var payIn = regexp.MustCompile(`first send (\S+) of the token \S+ to the Vault, (\S+)`)

// repair follows the runbook, and pays in what the command asks for, where it says. meanwhile runs before that payment lands.
func (h *halfway) repair(b Bridge, meanwhile func()) {
	h.t.Helper()
	h.send(h.plan(Pause(b[:]))...)
	h.finality()
	proposal, err := Repair(b)(h.t.Context())
	h.Must(err)
	if meanwhile(); proposal.Obstacle != nil {
		asked := payIn.FindStringSubmatch(proposal.Obstacle.Error())
		amount, err := protocol.ParseAmount(asked[1])
		h.Must(err)
		h.Issue(audittest.Dollar.PackMint(common.HexToAddress(asked[2]), big.NewInt(int64(amount))))
	}
	if proposal, err = Repair(b)(h.t.Context()); err != nil || proposal.Obstacle != nil {
		h.t.Fatalf("after the payment: %v", errors.Join(err, proposal.Obstacle))
	}
	h.send(slices.Concat(split(proposal.Calls))...)
}

func forgedDeposit(deadline uint64) protocol.Entry {
	return protocol.Entry{Kind: protocol.Deposit, Sender: thief, Recipient: thief, Amount: remittance, Detail: deadline}
}

// Bug recovery-50. Nothing ever leaves a Vault that has handed over.
func TestAShortfallIsPaidToAVaultThatCountsIt(t *testing.T) {
	for _, name := range []string{"the Vault has moved", "a stranger finishes the Vault's move", "the Minter has moved"} {
		inBubble(t, name, func(t *testing.T) {
			h := closed(newDeepWorld(t))
			robbed, first := h.bridge, protocol.Ashgrove
			if name == "the Minter has moved" {
				robbed, first = h.next, protocol.Brindle
			} else if name != "the Vault has moved" {
				h.Ashgrove.LimitTransfers(h.move.To.Ashgrove.Token, uint64(audittest.Opening/500))
			}
			h.handOver(first)
			h.deliver(robbed, protocol.Brindle, forgedDeposit(1<<39))
			h.repair(robbed, h.finishMoving)
			if r := h.audit(robbed); !r.Sound || r.Backing != r.Supply {
				t.Errorf("not backed exactly:\n%s", r)
			}
		})
	}
}

// Bug recovery-51. No repair can void a refund at a Vault that is retired, and none has to.
func TestAForgedRefundToARetiredVaultDoesNotStopTheMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := closed(newDeepWorld(t))
		h.handOver(protocol.Ashgrove)
		h.deliver(h.bridge, protocol.Brindle, forgedDeposit(1))
		h.refuses(h.move.Drained(), "trestle audit")
		h.repair(h.bridge, func() {})
		h.send(h.planResume()...)
		h.plan(h.move.Drained())
		h.handOver(protocol.Brindle)
		for _, b := range []Bridge{h.bridge, h.next} {
			if r := h.audit(b); !r.Sound || r.Backing != r.Supply || r.InFlight != (audit.InFlight{}) {
				t.Errorf("not at rest:\n%s", r)
			}
		}
	})
}

// Bug recovery-52. That takes a handover made by hand, or a reorg that is too deep.
func TestATransferToARetiredEndIsNotCalledSound(t *testing.T) {
	for _, direction := range protocol.Directions {
		t.Run(string(direction), func(t *testing.T) {
			t.Parallel()
			w := newDeepWorld(t)
			w.Send(direction, remitter, relative, remittance)
			h := closed(w)
			h.handOver(direction.Destination())
			for _, b := range []Bridge{h.bridge, h.next} {
				if r := h.audit(b); r.Sound || r.Faults[0].Kind != audit.Lost {
					t.Errorf("a transfer can never end:\n%s", r)
				}
			}
		})
	}
}

// Bug recovery-53. The successor had taken over no debt in the blocks before it opened, and had most of the dollars.
func TestAResumeCountsTheDebtsWhileTheDollarsMoved(t *testing.T) {
	t.Parallel()
	w := newDeepWorld(t)
	w.Issue(audittest.Dollar.PackBlacklist(relative))
	w.Send(protocol.Payouts, remitter, relative, 250_000*protocol.Unit)
	w.Relay()
	h, dollar := closed(w), audittest.Deployment.Ashgrove.Token
	h.Ashgrove.LimitTransfers(dollar, uint64(audittest.Opening/500))
	for h.handOver(protocol.Ashgrove); h.balance(protocol.Ashgrove, h.bridge[protocol.Ashgrove].End.Bridge) > 200_000*protocol.Unit; {
		h.Ashgrove.LimitTransfers(dollar, uint64(h.balance(protocol.Ashgrove, h.bridge[protocol.Ashgrove].End.Bridge)/150))
		h.handOver(protocol.Ashgrove)
	}
	h.Must(h.Govern(protocol.Deposits, endpoint.PackPause()))
	h.Must(h.Ashgrove.Mine(evmtest.Tx{From: h.move.To.Ashgrove.Bridge, To: dollar, Data: audittest.Dollar.PackTransfer(thief, common.Big1)}))
	h.finality()
	h.Issue(audittest.Dollar.PackMint(h.move.To.Ashgrove.Bridge, common.Big1))
	h.finishMoving()
	if _, err := Resume(h.bridge, h.ends, false)(t.Context()); !errors.Is(err, ErrTooEarly) {
		t.Errorf("before the refill is final, it gives %v", err)
	}
	h.planResume()
}

// Bug recovery-54. A waiting Vault cannot void the refund, and opens only once its predecessor has been resumed.
func TestAForgedRefundToAWaitingVaultDoesNotStopTheMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := closed(newDeepWorld(t))
		resumeOld, resumeNext := Resume(h.bridge, h.ends, false), Resume(h.next, h.next[:], false)
		h.handOver(protocol.Brindle)
		h.deliver(h.next, protocol.Brindle, forgedDeposit(1))
		h.send(h.plan(Pause(slices.Concat(h.ends, h.next[:])))...)
		h.refuses(resumeOld, "not resuming")
		h.repair(h.next, func() {})
		h.finality()
		h.refuses(Resume(h.next, h.next[:], false), "not resuming")
		h.call(h.next[protocol.Ashgrove], theAdmin, endpoint.PackResume(h.status(h.next[protocol.Ashgrove]).LastPause.Id, common.Hash{}))
		h.refuses(resumeOld, "not resuming") // It would pay the refund as soon as it opened.
		h.send(h.plan(Pause(h.next[:]))...)
		h.finality()
		h.send(h.plan(resumeOld)...)
		h.handOver(protocol.Ashgrove)
		h.refuses(Resume(h.next, h.next[:], false), "not resuming")
		h.repair(h.next, func() {})
		h.finality()
		h.send(h.plan(resumeNext)...)
		h.deliver(h.next, protocol.Ashgrove, h.WaitingIn(h.next.ForAudit(), protocol.Payouts)...)
		if r := h.audit(h.next); !r.Sound || r.Backing != r.Supply || h.balance(protocol.Ashgrove, thief) != 0 {
			t.Errorf("not at rest, or the refund was paid:\n%s", r)
		}
	})
}

// Bug recovery-55. What is paid in cannot be taken out again.
func TestAForgedDebtOfTheOtherDeploymentIsNoShortfall(t *testing.T) {
	t.Parallel()
	h := closed(newDeepWorld(t))
	h.handOver(protocol.Brindle)
	h.Issue(audittest.Dollar.PackBlacklist(thief))
	h.deliver(h.bridge, protocol.Ashgrove, protocol.Entry{Kind: protocol.Burn, Sender: thief, Recipient: thief, Amount: remittance})
	for _, b := range []Bridge{h.bridge, h.next} {
		if r := h.audit(b); r.Sound || r.Shortfall != 0 {
			t.Errorf("a repair can void all that was forged:\n%s", r)
		}
	}
}

// A thief robs both ends that are in service, while true transfers wait for the other ledger. The move must end with each of
// those carried out once, and with no more paid in than the thief got.
func TestRandomTheftsHalfWayThroughAMove(t *testing.T) {
	for seed := range *moves {
		inBubble(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			dice, w := rand.New(rand.NewPCG(seed, 0)), newDeepWorld(t)
			first, creditor, dollar := protocol.Sides[seed%2], common.Address{0xcc}, audittest.Deployment.Ashgrove.Token
			w.Issue(audittest.Dollar.PackBlacklist(creditor))
			w.Send(protocol.Payouts, remitter, creditor, remittance)
			w.Relay()
			h := closed(w)
			if dice.IntN(3) == 0 {
				h.Ashgrove.LimitTransfers(dollar, uint64(audittest.Opening/300))
			}
			h.handOver(first)
			h.Must(h.Ashgrove.Mine(evmtest.Tx{From: remitter, To: dollar, Data: audittest.Dollar.PackApprove(h.move.To.Ashgrove.Bridge, big.NewInt(1<<60))}))

			var sent protocol.Amount
			for range 1 + dice.IntN(2) {
				for range 1 + dice.IntN(5) {
					side := protocol.Sides[dice.IntN(2)]
					b := h.bridge
					if side == first {
						b = h.next
					}
					switch value := big.NewInt(int64(remittance)); {
					case h.status(b[side]).InPhase() == bridge.Waiting:
						h.handOver(side)
					case side == first && dice.IntN(2) == 0:
						data := endpoint.PackDeposit(bindings.IVaultDeposit{Recipient: relative, Amount: value, Lifetime: 1 << 20})
						if sent += remittance; side == protocol.Brindle {
							data = minter.PackBurn(bindings.IMinterBurn{Amount: value, ChainId: common.Big1, Recipient: relative})
						}
						h.call(b[side], remitter, data)
					case side == protocol.Brindle:
						h.deliver(b, side, forgedDeposit(uint64(dice.IntN(2))<<39))
					case first == protocol.Ashgrove && sent > 0 && dice.IntN(2) == 0: // That ends a deposit, which must not be minted too.
						h.deliver(b, side, protocol.Entry{Kind: protocol.Refund, Sender: relative, Recipient: remitter, Amount: remittance})
						sent -= remittance
					default:
						h.deliver(b, side, protocol.Entry{Kind: protocol.Burn, Sender: thief, Recipient: []common.Address{thief, creditor}[dice.IntN(2)], Amount: remittance})
					}
				}
				both := []Bridge{h.bridge, h.next}
				dice.Shuffle(2, func(i, j int) { both[i], both[j] = both[j], both[i] })
				for _, b := range both {
					h.repair(b, func() {})
				}
				h.finality()
				h.send(h.plan(Resume(h.bridge, h.ends, false))...)
				if !h.audit(h.next).Sound {
					break
				}
				h.send(h.plan(Resume(h.next, h.next[:], false))...)
			}
			h.finality()
			h.plan(h.move.Drained())
			h.handOver(first.Other())
			if h.finishMoving(); h.status(h.next[first]).Paused {
				h.repair(h.next, func() {})
				h.finality()
				h.send(h.plan(Resume(h.next, h.next[:], false))...)
			}
			for _, direction := range protocol.Directions {
				if entries := h.WaitingIn(h.next.ForAudit(), direction); len(entries) > 0 {
					h.deliver(h.next, direction.Destination(), entries...)
				}
			}
			r := h.audit(h.next)
			if got := h.balance(first.Other(), relative); got != sent || !r.Sound || r.Backing != r.Supply || r.Owed != remittance || r.InFlight != (audit.InFlight{}) {
				t.Errorf("%s was sent and %s received:\n%s", sent, got, r)
			}
		})
	}
}

// Bug recovery-65. No repair can put a retired inbox back on its source's history.
func TestAReorgBehindARetiredInboxDoesNotStopTheMove(t *testing.T) {
	for _, first := range protocol.Sides {
		inBubble(t, first.String(), func(t *testing.T) {
			w := newDeepWorld(t)
			source := w.Source(first.Inbound())
			before := source.Tip().Number
			w.Send(first.Inbound(), remitter, relative, remittance)
			w.Relay()
			h := closed(w)
			h.handOver(first)
			for _, tx := range source.Rewind(before)[1:] {
				h.Must(source.Mine(tx))
			}
			h.repair(h.bridge, func() {})
			h.send(h.plan(Resume(h.bridge, h.ends, true))...)
			h.finality()
			h.wantWarningOfDrained()
			h.handOver(first.Other())
			if r := h.audit(h.next); !r.Sound || r.Backing != r.Supply {
				t.Errorf("not backed exactly:\n%s", r)
			}
		})
	}
}

// Bug recovery-65. The move has to be finished, but a true transfer is left behind.
func TestABridgeThatStrandsATransferIsNotCalledDrained(t *testing.T) {
	for _, first := range protocol.Sides {
		inBubble(t, first.String(), func(t *testing.T) {
			w := newDeepWorld(t)
			w.Send(first.Inbound(), remitter, relative, remittance)
			h := closed(w)
			h.handOver(first)
			h.finality()
			h.wantWarningOfDrained()
		})
	}
}

func (h *halfway) wantWarningOfDrained() {
	h.t.Helper()
	proposal, err := h.move.Drained()(h.t.Context())
	h.Must(err)
	if said := strings.Join(proposal.Notes, "\n"); !strings.Contains(said, "WARNING") || strings.Contains(said, "closed and drained") {
		h.t.Errorf("it says: %s", said)
	}
}
