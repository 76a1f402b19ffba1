package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/lab/link"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// withUsersNodes has a fourth signer, which no quorum needs. Its two followers stand for a user's own nodes.
func withUsersNodes(ashgroveDepth, brindleDepth uint64) network.Options {
	s := networktest.Quick()
	s.Ashgrove.Confirmations = []uint64{ashgroveDepth, ashgroveDepth, ashgroveDepth}
	s.Brindle.Confirmations = []uint64{brindleDepth, brindleDepth, brindleDepth}
	return network.Options{Scenario: s, Linked: true, Shape: network.Shape{Validators: 1, Signers: 4, Coordinators: 1, OwnNodes: true}}
}

func (w *world) usersNode(on protocol.Side) network.Member {
	node, _ := w.net.Member("signer-4/" + on.String())
	return node
}

// listing returns the client's file with only these nodes of one ledger.
func (w *world) listing(on protocol.Side, addresses ...string) client.File {
	file := w.clientFile()
	ledger := []*client.NodeConfig{protocol.Ashgrove: &file.Ashgrove, protocol.Brindle: &file.Brindle}[on]
	ledger.URLs = nil
	for _, address := range addresses {
		ledger.URLs = append(ledger.URLs, "ws://"+address+ethrpc.OneNode)
	}
	return file
}

func (w *world) saved(file client.File) string {
	text, err := toml.Marshal(file)
	w.must(err)
	path := filepath.Join(w.t.TempDir(), "client.toml")
	w.must(os.WriteFile(path, text, 0o600))
	return path
}

// distant opens a link to a node.
func (w *world) distant(node network.Member, delay time.Duration) (address string, lose func()) {
	l, err := link.Open("127.0.0.1:0", node.Address(network.PublicPort))
	w.must(err)
	l.Set(link.Conditions{Delay: delay})
	lose = sync.OnceFunc(l.Close)
	w.t.Cleanup(lose)
	return l.Addr(), lose
}

func (w *world) awaitHeight(node network.Member, number uint64) {
	networktest.Eventually(w.t, func() error {
		status, err := w.net.Control(node).Status(w.ctx)
		if err == nil && status.Head.Number < number {
			err = fmt.Errorf("%s is at block %d, not %d", node.Name, status.Head.Number, number)
		}
		return err
	})
}

func (w *world) forAtMost(patience time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(w.ctx, patience)
	w.t.Cleanup(cancel)
	return ctx
}

// A payment goes in two equal parts. A shallow reorg drops the first for good, and the second takes its number.
// A node that was cut off before the reorg still shows the first, and the delivered entry equals it.
func TestADroppedPaymentIsNotTakenForItsTwin(t *testing.T) {
	w := start(t, withUsersNodes(2, 10))
	w.pay(w.alice, client.Deposit(w.alice.Address(), 500*dollar, "funds"), transfer.Minted)
	part1, part2 := client.Burn(w.bob.Address(), 100*dollar, "part 1"), client.Burn(w.bob.Address(), 100*dollar, "part 2")
	stale, validator := w.usersNode(protocol.Brindle), w.net.Validators(protocol.Brindle)[0]

	before := w.halt(protocol.Brindle, true)
	sending := make(chan error, 1)
	var dropped client.Sent
	go func() {
		var err error
		dropped, err = w.Send(w.ctx, w.alice, part1)
		sending <- err
	}()
	networktest.AwaitPooled(t, w.net, protocol.Brindle, 1)
	w.halt(protocol.Brindle, false)
	w.awaitEmptyPool(protocol.Brindle)
	head := w.halt(protocol.Brindle, true)
	w.must(<-sending)
	w.awaitHeight(stale, head)
	defer w.net.Cut(stale.Name)()
	networktest.ReorgFrom(t, w.net, protocol.Brindle, before+1)
	w.awaitHeight(validator, head+2)
	_, err := w.Pay(w.ctx, w.alice, part2, client.WaitOptions{Final: true})
	w.must(err)
	w.holds(w.bob, opening+100*dollar, 0)

	far, _ := w.distant(validator, 50*time.Millisecond)
	both := w.connect(w.listing(protocol.Brindle, far, stale.Address(network.PublicPort)).Config)
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() {
		if got, err := both.Wait(w.forAtMost(10*time.Second), dropped.Tx, client.WaitOptions{Final: true}); err == nil {
			t.Errorf("with a current node listed too, the wait for part 1 ends with %+v", got)
		}
	})
	alone := w.connect(w.listing(protocol.Brindle, stale.Address(network.PublicPort)).Config)
	if got, err := alone.Pay(w.forAtMost(10*time.Second), w.alice, part1, client.WaitOptions{Final: true}); err == nil {
		t.Errorf("with the stale node alone, Pay of part 1 ends with %+v", got)
	}
}

// The same with no node cut off: one is 40 s behind, blocks take their default times, and the parts are the largest allowed.
func TestPayThroughANodeFortySecondsBehindPaysBothParts(t *testing.T) {
	options := withUsersNodes(2, 12)
	options.Scenario.Ashgrove.BlockTime.Duration = 12 * time.Second
	w := start(t, options)
	largest := protocol.DefaultLaneLimits.Max()
	var funding sync.WaitGroup
	for _, reference := range []string{"funds 1", "funds 2"} {
		funding.Go(func() {
			if _, err := w.Pay(w.ctx, w.alice, client.Deposit(w.alice.Address(), largest, reference), client.WaitOptions{}); err != nil {
				t.Error(err)
			}
		})
	}
	funding.Wait()
	part1, part2 := client.Burn(w.bob.Address(), largest, "part 1"), client.Burn(w.bob.Address(), largest, "part 2")
	lagging, validator := w.usersNode(protocol.Brindle), w.net.Validators(protocol.Brindle)[0]
	before := w.halt(protocol.Brindle, true)
	w.awaitHeight(lagging, before)
	_, err := w.net.Control(lagging).Lag(w.ctx, 40*time.Second)
	w.must(err)

	file := w.listing(protocol.Brindle, lagging.Address(network.PublicPort))
	file.Brindle.MaxHeadAge.Duration = time.Hour // The node passes for current, so its age is no guard.
	behind, seen, paid := w.connect(file.Config), make(chan struct{}), make(chan error, 1)
	see := sync.OnceFunc(func() { close(seen) })
	go func() {
		defer see()
		_, err := behind.Pay(w.ctx, w.alice, part1, client.WaitOptions{
			Progress: func([]transfer.Transfer) { see() },
			Trouble: func(err error) {
				if strings.Contains(err.Error(), "does not show as confirmed") {
					see()
				}
			},
		})
		paid <- err
	}()
	networktest.AwaitPooled(t, w.net, protocol.Brindle, 1)
	w.halt(protocol.Brindle, false)
	w.awaitHeight(validator, before+2)
	networktest.ReorgFrom(t, w.net, protocol.Brindle, before+1)
	w.awaitHeight(validator, before+4)
	w.pay(w.alice, part2, transfer.Released)

	<-seen // The node has shown part 1 on the lost branch, so it may catch up now.
	_, err = w.net.Control(lagging).Lag(w.ctx, 0)
	w.must(err)
	w.must(<-paid)
	w.holds(w.bob, opening+2*largest, 0)
}

func TestLosingTheBetterOfTwoNodesIsNoReorg(t *testing.T) {
	w := start(t, withUsersNodes(12, 2))
	lagging := w.usersNode(protocol.Ashgrove)
	status, err := w.net.Control(lagging).Lag(w.ctx, 10*time.Second)
	w.must(err)
	w.awaitHeight(lagging, status.Head.Number+2)
	current, lose := w.distant(w.net.Validators(protocol.Ashgrove)[0], 0)
	both := w.connect(w.listing(protocol.Ashgrove, current, lagging.Address(network.PublicPort)).Config)

	tx := w.send(w.alice, client.Deposit(w.bob.Address(), 7*dollar, "r"))
	got, err := both.Wait(w.ctx, tx, client.WaitOptions{Progress: func(transfers []transfer.Transfer) {
		if lose(); transfers[0].Stage == transfer.Reorged {
			t.Error("there was no reorg")
		}
	}})
	if err != nil || got[0].Stage != transfer.Minted {
		t.Errorf("got %+v, %v", got, err)
	}
}

// One of Ashgrove's validators is cut off from the other two, which have a deposit minted. Clients can still reach it.
func TestANodeThatIsCutOffIsNotBelieved(t *testing.T) {
	w := start(t, network.Options{Linked: true, Shape: network.Shape{Validators: 3, Signers: 3, Coordinators: 1}})
	validators := w.net.Validators(protocol.Ashgrove)
	stale := validators[2].Address(network.PublicPort)
	defer w.net.Cut(validators[2].Name)()
	current := w.listing(protocol.Ashgrove, validators[0].Address(network.PublicPort), validators[1].Address(network.PublicPort))
	minted, err := w.connect(current.Config).Pay(w.ctx, w.alice, client.Deposit(w.alice.Address(), 25*dollar, "rent"), client.WaitOptions{Final: true})
	w.must(err)
	names := []string{minted.Source.Hash.Hex(), minted.ID.String()}
	cannotTell := func(t *testing.T, args ...string) {
		run := w.trestle(args...)
		if err := run.Finish(); err == nil || !strings.Contains(err.Error(), "cannot tell") ||
			strings.Contains(err.Error(), "moved no money") || strings.Contains(err.Error(), "no such transfer") {
			t.Errorf("%v gave %v\n%s", args, err, &run.Out)
		}
	}

	t.Run("while its head is recent", func(t *testing.T) {
		file := w.listing(protocol.Ashgrove, stale)
		file.Ashgrove.MaxHeadAge.Duration = time.Hour // However slow this machine is, the head passes for recent.
		alone := w.saved(file)
		status, err := w.net.Control(validators[2]).Status(w.ctx)
		w.must(err)
		blocks := fmt.Sprintf("Ashgrove block %d and Brindle block", status.Head.Number)
		var asking sync.WaitGroup
		for _, args := range [][]string{{"status", names[0]}, {"status", names[1]}, {"balance", w.alice.Address().Hex()}} {
			args = append(args, "--config", alone)
			asking.Go(func() {
				cannotTell(t, slices.Concat(args, []string{"--min-block", fmt.Sprint("ashgrove:", minted.Source.Block)})...)
			})
			run := w.trestle(args...) // Without a minimum, it answers for the block that the node has.
			if said := fmt.Sprint(run.Finish(), &run.Out); !strings.Contains(said, blocks) || strings.Contains(said, "moved no money") {
				t.Errorf("%v should answer as of %s, and gave %s", args, blocks, said)
			}
		}
		asking.Wait()
	})
	t.Run("when it answers first", func(t *testing.T) {
		second, _ := w.distant(validators[0], 20*time.Millisecond)
		third, _ := w.distant(validators[1], 20*time.Millisecond)
		all := w.saved(w.listing(protocol.Ashgrove, stale, second, third))
		for _, name := range names {
			if run := w.trestle("status", name, "--config", all); run.Finish() != nil || !strings.Contains(run.Out.String(), "minted") {
				t.Errorf("status %s gave %s%s", name, &run.Out, &run.Err)
			}
		}
		if run := w.trestle("balance", "--json", "--config", all); run.Finish() != nil || !strings.Contains(run.Out.String(), `"999975"`) {
			t.Errorf("balance gave %s%s", &run.Out, &run.Err)
		}
	})
	t.Run("when its head is old", func(t *testing.T) {
		networktest.Eventually(t, func() error {
			status, err := w.net.Control(validators[2]).Status(w.ctx)
			if err == nil && time.Since(time.Unix(int64(status.Head.Time), 0)) < 45*time.Second {
				err = errors.New("its head is still recent")
			}
			return err
		})
		for _, addresses := range [][]string{{stale}, {stale, "127.0.0.1:1"}} {
			file := w.saved(w.listing(protocol.Ashgrove, addresses...))
			for _, args := range [][]string{{"status", names[0]}, {"status", names[1]}, {"balance"}, {"deposit", "1", "--quote"}, {"deposit", "0.5"}} {
				cannotTell(t, append(args, "--config", file)...)
			}
		}
	})
}
