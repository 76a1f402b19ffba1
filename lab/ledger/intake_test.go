package ledger_test

import (
	"context"
	"fmt"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/ledger/ledgertest"
)

func refused(err error) bool {
	return err != nil && !strings.Contains(err.Error(), "too few validators")
}

func fund(funder, user *wallet) *types.Transaction {
	return funder.next(func(tx *types.DynamicFeeTx) { tx.To, tx.Value = &user.address, big.NewInt(params.Ether) })
}

// An account spends as soon as its node shows that it was funded, which the other validators learn a moment later.
func TestSpendingAtOnceIsNeverRefusedAndThenIncluded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, threeAndOne(nil))
	leader, _, _ := c.roles()
	for i, m := range []member{leader, c.members[3]} {
		client, funder := dial(t, m.HTTP), newWallet(i)
		refusals := map[*types.Transaction]error{}
		for n := range 8 {
			user := newWallet(100*(i+1) + n)
			payment := user.next()
			sendUntilAccepted(t, m, fund(funder, user))
			for must.Get(client.BalanceAt(t.Context(), user.address, nil)).Sign() == 0 {
				time.Sleep(2 * time.Millisecond)
			}
			if err := client.SendTransaction(t.Context(), payment); refused(err) {
				refusals[payment] = err
			}
		}
		m.advance(3)
		for tx, err := range refusals {
			if status := statusOf(t, client, tx.Hash()).Status; status != "unknown" {
				t.Errorf("%s answered %q, and the transaction is %s", m.Config.ID, err, status)
			}
		}
	}
}

func sendUntilAccepted(t *testing.T, m member, tx *types.Transaction) {
	client := dial(t, m.HTTP)
	ledgertest.Eventually(t, "the transaction to be accepted", func() bool {
		err := client.SendTransaction(t.Context(), tx)
		return err == nil || strings.Contains(err.Error(), "already in a block")
	})
}

func TestTransactionIsRefusedOnlyIfNoValidatorCanHoldIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, threeAndOne(nil))
	leader, second, third := c.roles()
	follower, funder := c.members[3], newWallet(0)
	answer := func(m member, tx *types.Transaction) error { return dial(t, m.HTTP).SendTransaction(t.Context(), tx) }
	ledgertest.Eventually(t, "all three to refuse", func() bool { return refused(answer(follower, newWallet(100).next())) })

	// Only the leader knows that the sender has been funded.
	for _, m := range []member{second, third} {
		must.Get(m.Control.Lag(t.Context(), time.Hour))
	}
	user, client := newWallet(101), dial(t, leader.HTTP)
	funding := fund(funder, user)
	sendUntilAccepted(t, leader, funding)
	awaitReceipt(t, client, funding)
	c.repeatHalt(1, true)
	payment := user.next()
	for _, m := range []member{second, leader, follower} {
		if err := answer(m, payment); refused(err) {
			t.Errorf("%s refused what the leader holds: %v", m.Config.ID, err)
		}
	}

	// A silent validator may hold anything.
	for _, m := range []member{second, third} {
		must.Get(m.Control.Lag(t.Context(), 0))
	}
	c.repeatHalt(1, false)
	awaitReceipt(t, client, payment)
	awaitReceipt(t, dial(t, second.HTTP), payment)
	third.process.Kill()
	if err := answer(follower, newWallet(102).next()); err == nil || refused(err) {
		t.Errorf("with a validator silent: %v", err)
	}
	ledgertest.Eventually(t, "a used nonce to be named", func() bool {
		return strings.Contains(fmt.Sprint(answer(follower, newWallet(0).next())), "those that answered say: nonce too low")
	})
}

func TestAcceptedTransactionOutlivesARestartOfAllThreeValidators(t *testing.T) {
	t.Parallel()
	c := startCluster(t, ledgertest.Options{Validators: 3, Alloc: funded()})
	c.repeatHalt(1, true)
	tx := newWallet(0).next()
	sendUntilAccepted(t, c.members[0], tx)
	var restarts []func() error
	for _, m := range c.members {
		restarts = append(restarts, m.process.Kill())
	}
	for _, restart := range restarts {
		must.NoError(t, restart())
	}
	for _, m := range c.members {
		m.Await("to hold the transaction", func(s control.Status) bool { return s.Ready && s.Pooled == 1 })
	}
	c.repeatHalt(1, false)
	awaitReceipt(t, dial(t, c.members[0].HTTP), tx)
}

// A reorg has freed a nonce. The only validator that knows it is frozen, and takes the transaction when it wakes.
func TestUsedNonceIsNoRefusalWhileAValidatorIsSilent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, ledgertest.Options{Validators: 3, Alloc: funded()})
	first := newWallet(0).next()
	sendUntilAccepted(t, c.members[0], first)
	receipt := awaitReceipt(t, dial(t, c.members[0].HTTP), first)
	halted := c.repeatHalt(1, true)
	leader, second, third := c.roles()
	for _, m := range []member{second, third} {
		m.reach(halted.Seq)
		must.Get(m.Control.Lag(t.Context(), time.Hour))
	}
	ctx, cancel := context.WithTimeout(t.Context(), ledgertest.Patience)
	defer cancel()
	must.Get(c.control.Reorg(ctx, control.Reorg{Depth: int(halted.Head.Number-receipt.BlockNumber.Uint64()) + 1, DropShare: 1}))

	thaw := leader.process.Freeze()
	tx := newWallet(0).next(func(tx *types.DynamicFeeTx) { tx.Gas++ })
	err := dial(t, second.HTTP).SendTransaction(t.Context(), tx)
	must.NoError(t, thaw())
	if refused(err) {
		leader.Await("to hold the transaction", func(s control.Status) bool { return s.Pooled == 1 })
		t.Errorf("the answer was %q, and %s holds the transaction", err, leader.Config.ID)
	}
}
