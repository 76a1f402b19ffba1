package sending

import (
	"context"
	"fmt"
	"math/big"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const (
	peak = 300 // payments a second, in each direction
	// recipients are new for each trial. A few of them get most of the payments.
	recipients = 1_000
)

// call is one Send, or one SendBatch if it has several orders.
type call struct {
	DueSeconds float64        `json:"due_seconds"` // from the trial's start
	Orders     []client.Order `json:"orders"`
}

// result says how a call ended, and how long after it was due.
type result struct {
	Seconds float64 `json:"seconds"`
	Error   string  `json:"error"`
}

type trial struct {
	name  string
	calls []call
	// isApproved means that the account first gives the Vault a large allowance, as a busy sender should.
	isApproved bool
}

// inBatches sends a batch each second in each direction, however many are still under way.
func inBatches(name string, duration time.Duration, isApproved bool) trial {
	t, next := trial{name: name, isApproved: isApproved}, newOrders()
	for second := range int(duration.Seconds()) {
		for _, direction := range protocol.Directions {
			orders := make([]client.Order, peak)
			for i := range orders {
				orders[i] = next(direction)
			}
			t.calls = append(t.calls, call{float64(second), orders})
		}
	}
	return t
}

func allAtOnce(count int) trial {
	t, next := trial{name: "single calls at once"}, newOrders()
	for range count {
		for _, direction := range protocol.Directions {
			t.calls = append(t.calls, call{Orders: []client.Order{next(direction)}})
		}
	}
	return t
}

// newOrders returns a source of orders of 1 to 3 dollars, with consecutive numbers in each direction.
func newOrders() func(protocol.Direction) client.Order {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	base, rank := common.BigToAddress(big.NewInt(random.Int64())), rand.NewZipf(random, 1.1, 10, recipients-1)
	series, numbers := fmt.Sprint(random.Uint32()), map[protocol.Direction]uint64{}
	return func(direction protocol.Direction) client.Order {
		numbers[direction]++
		return client.Order{
			Direction: direction, To: crypto.CreateAddress(base, rank.Uint64()), Amount: protocol.Unit + rand.N(2*protocol.Unit),
			Numbered: transfer.Numbered{Series: series, Number: numbers[direction] - 1},
		}
	}
}

// owed is what each recipient gets in a direction.
func (t trial) owed(direction protocol.Direction) map[common.Address]protocol.Amount {
	sums := map[common.Address]protocol.Amount{}
	for _, c := range t.calls {
		for _, order := range c.Orders {
			if order.Direction == direction {
				sums[order.To] += order.Amount
			}
		}
	}
	return sums
}

// awaitArrival waits until every recipient holds exactly what it was sent.
func awaitArrival(ctx context.Context, bridge *client.Client, t trial) error {
	minted, released := t.owed(protocol.Deposits), t.owed(protocol.Payouts)
	for _, sums := range []map[common.Address]protocol.Amount{minted, released} {
		for to := range sums {
			isExact := func(b client.Balance) bool {
				return b.Brindle.Tokens == minted[to] && b.Ashgrove.Tokens == released[to]
			}
			if err := awaitBalance(ctx, bridge, to, isExact); err != nil {
				return fmt.Errorf("%s: %w; it should have %s and %s", t.name, err, released[to], minted[to])
			}
		}
	}
	return nil
}

func awaitBalance(ctx context.Context, bridge *client.Client, owner common.Address, isRight func(client.Balance) bool) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	for {
		balance, err := bridge.Balance(ctx, owner)
		if err != nil || isRight(balance) {
			return err
		}
		if !service.Sleep(ctx, time.Second) {
			return fmt.Errorf("%s has %s on Ashgrove and %s on Brindle", owner, balance.Ashgrove.Tokens, balance.Brindle.Tokens)
		}
	}
}
