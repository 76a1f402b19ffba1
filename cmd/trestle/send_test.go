package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// undone is a bridge on which a reorg and a pause come just after Send has returned.
type undone struct{ stranger transfer.Transfer }

func (undone) Send(context.Context, client.Key, client.Order) (client.Sent, error) {
	return client.Sent{Tx: common.Hash{1}}, nil
}

func (undone) Pay(context.Context, client.Key, client.Order, client.WaitOptions) (transfer.Transfer, error) {
	return transfer.Transfer{}, fmt.Errorf("%w: the bridge is paused", client.ErrRefused)
}

func (u undone) Status(context.Context, common.Hash) ([]transfer.Transfer, error) {
	return []transfer.Transfer{u.stranger}, nil
}

func TestARunThatHasSentSaysNeitherRefusedNorDone(t *testing.T) {
	order := client.Deposit(common.Address{7}, protocol.Unit, "r")
	bridge := undone{transfer.Transfer{Stage: transfer.Minted, Ref: order.Ref(), Source: transfer.Tx{Hash: common.Hash{1}}}}
	for _, wait := range []bool{true, false} {
		s := sendCommand{waitFlags: waitFlags{wait: wait}}
		if _, got, err := s.pay(t.Context(), &wallet{aside: io.Discard}, bridge, evmtest.Key(1), order); err == nil || exitCode(err) != 1 {
			t.Errorf("with --wait=%t it gives %+v, %v", wait, got, err)
		}
	}
}

// untold is the same, with a client that cannot tell.
type untold struct {
	undone
	why error
}

func (u untold) Status(context.Context, common.Hash) ([]transfer.Transfer, error) { return nil, u.why }

func TestAPaymentThatTheNodesNoLongerShowIsNotSaidToStand(t *testing.T) {
	order, gone := client.Deposit(common.Address{7}, protocol.Unit, "r"), client.ErrUnknown
	for why, stands := range map[error]bool{client.ErrCannotTell: true, gone: false} {
		if _, got, err := new(sendCommand).pay(t.Context(), &wallet{aside: io.Discard}, untold{why: why}, evmtest.Key(1), order); (err == nil) != stands {
			t.Errorf("after %q it gives %+v, %v", why, got, err)
		}
	}
}

// outrun is the same, after another process's transaction has beaten this run's.
type outrun struct{ undone }

func (outrun) Send(context.Context, client.Key, client.Order) (client.Sent, error) {
	return client.Sent{Tx: common.Hash{1}, Repeat: true}, nil
}

func TestARunThatLostARaceIsNotRefusedOnceAReorgUndoesTheWinner(t *testing.T) {
	s, order := sendCommand{waitFlags: waitFlags{wait: true}}, client.Deposit(common.Address{7}, protocol.Unit, "r")
	if _, _, err := s.pay(t.Context(), &wallet{aside: io.Discard}, outrun{}, evmtest.Key(1), order); err == nil || exitCode(err) != 1 {
		t.Errorf("it gives %v", err)
	}
}

func TestAWrongPINHasItsOwnExitCodeInEveryCommand(t *testing.T) {
	for _, err := range []error{keys.ErrWrongPIN, fmt.Errorf("%w: %w", client.ErrRefused, keys.ErrWrongPIN), usageError(keys.ErrWrongPIN)} {
		if code := exitCode(err); code != 4 {
			t.Errorf("%v exits %d", err, code)
		}
	}
}

func TestAVoidedTransferExitsByWhoGotTheMoney(t *testing.T) {
	for outcome, want := range map[transfer.VoidOutcome]int{transfer.VoidPaid: 0, transfer.VoidUnknown: 1, transfer.VoidRefunded: 3, transfer.VoidOwed: 1} {
		code := 0
		if err := (waitFlags{wait: true}).verdict(transfer.Transfer{Stage: transfer.Voided, Void: transfer.Void{Outcome: outcome}}); err != nil {
			code = exitCode(err)
		}
		if code != want {
			t.Errorf("voided and %s exits %d, and not %d", outcome, code, want)
		}
	}
}

func TestAnIDKeepsToItsTransferWhenAReorgRenumbersABatch(t *testing.T) {
	id := func(number uint64) transfer.ID { return transfer.ID{Direction: protocol.Deposits, Number: number} }
	asked := transfer.Transfer{ID: id(2), Ref: common.Hash{2}, Stage: transfer.Confirming}
	ended := []transfer.Transfer{{ID: id(2), Ref: common.Hash{1}, Stage: transfer.Minted}, {ID: id(3), Ref: common.Hash{2}, Stage: transfer.Refunded}}
	w := wallet{out: io.Discard}
	if err := w.conclude(id(2).String(), []transfer.Transfer{asked}, ended, waitFlags{wait: true}); err == nil || exitCode(err) != 3 {
		t.Errorf("the transfer was refunded, and the command gives %v", err)
	}
}

func TestAKeystoreThatWillNotOpenIsAMistakeInTheFile(t *testing.T) {
	missing := filepath.Join(t.TempDir(), "missing")
	w := wallet{file: client.File{Key: client.KeyFile{Keystore: missing, PasswordFile: missing}}}
	if _, err := w.key(); err == nil || exitCode(err) != 64 {
		t.Errorf("it gives %v", err)
	}
}

func TestAQuoteToTheZeroAddressIsRefused(t *testing.T) {
	s := sendCommand{to: payee{address: common.Address{}.Hex()}, quote: true}
	if err := s.run(t.Context(), &wallet{}, []string{"5"}); exitCode(err) != 2 || !strings.Contains(err.Error(), "zero address") {
		t.Errorf("it gives %v", err)
	}
}

func TestToTakesARecipientALedgerOrBoth(t *testing.T) {
	for given, want := range map[string]string{
		"0x12": ":0x12", "cedar": "cedar:", "cedar:0x12": "cedar:0x12", "0x12 cedar": "cedar:0x12", "bob.eth": ":bob.eth", "cedar:": ":cedar:",
		"cedar base": "refused", "0x12 cedar:0x34": "refused", "": "refused",
	} {
		var to payee
		var err error
		for text := range strings.SplitSeq(given, " ") {
			err = errors.Join(err, to.Set(text))
		}
		if got := to.ledger + ":" + to.address; err == nil && got != want || err != nil && want != "refused" {
			t.Errorf("%q gives %q: %v", given, got, err)
		}
	}
}

func TestAFillersFeeOfZeroIsRefused(t *testing.T) {
	for fee, isRefused := range map[string]bool{"0": true, "1": false} {
		command := depositCommand()
		if err := errors.Join(command.ParseFlags([]string{"--fast", "--fill-fee-bps", fee}), command.PreRunE(command, nil)); (err != nil) != isRefused {
			t.Errorf("a fee of %s gives %v", fee, err)
		}
	}
}
