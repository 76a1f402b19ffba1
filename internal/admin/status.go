package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

// pending is a notice that can still be executed.
type pending struct {
	step
	method string
}

// scheduled lists an end's notices, oldest first.
func (e *End) scheduled(ctx context.Context) (notices []pending, err error) {
	head, err := e.Ledger.Head(ctx)
	if err != nil {
		return nil, e.wrap(err)
	}
	topic := chain.Endpoint.GetABI().Events[bindings.VaultScheduledEventName].ID
	query := ethereum.FilterQuery{Addresses: []common.Address{e.Bridge.Bridge}, Topics: [][]common.Hash{{topic}}}
	for page, err := range chain.Pages(ctx, e.Ledger, query, e.DeployedAt, head.Number) {
		if err != nil {
			return nil, e.wrap(err)
		}
		for i := range page.Logs {
			event, err := chain.Endpoint.UnpackScheduledEvent(&page.Logs[i])
			if err != nil {
				return nil, e.wrap(err)
			}
			state, err := e.notice(ctx, event.Id)
			if err != nil {
				return nil, err
			}
			if state.readyAt != 0 && !slices.ContainsFunc(notices, func(n pending) bool { return n.ID() == event.Id }) {
				method, summary := decode(event.Call)
				notices = append(notices, pending{step{Call{e, summary, event.Call, true}, state}, method})
			}
		}
	}
	return notices, nil
}

// decode names a call of either contract, with its arguments unless it is a repair, whose plan is too long to read.
func decode(data []byte) (method, summary string) {
	vault, minter := chain.Endpoint.GetABI(), bindings.NewMinter().GetABI()
	called, err := vault.MethodById(data)
	if err != nil {
		called, err = minter.MethodById(data)
	}
	if err != nil {
		return "", fmt.Sprintf("%d bytes that call nothing", len(data))
	}
	if called.Name == "repair" {
		return called.Name, "repair (`trestle admin repair --check` compares it with the ledgers)"
	}
	arguments := map[string]any{}
	if err := called.Inputs.UnpackIntoMap(arguments, data[4:]); err != nil {
		return called.Name, called.Name + ", with malformed arguments"
	}
	summary = called.Name
	for _, input := range called.Inputs {
		value := arguments[input.Name]
		if amount, isCap := value.(uint64); isCap {
			value = protocol.Amount(amount)
		}
		summary += fmt.Sprintf(" %s=%v", input.Name, value)
	}
	return called.Name, summary
}

// Status prints each end's settings, and the notices that stand.
func Status(ctx context.Context, ends []*End, out io.Writer) error {
	for _, end := range ends {
		r := end.read(ctx)
		status := r.status()
		admin := view(r, chain.Endpoint.PackAdmin(), chain.Endpoint.UnpackAdmin)
		timelock := view(r, chain.Endpoint.PackTimelock(), chain.Endpoint.UnpackTimelock)
		minimum := view(r, chain.Endpoint.PackMinimum(), chain.Endpoint.UnpackMinimum)
		fee := view(r, chain.Endpoint.PackFee(), chain.Endpoint.UnpackFee)
		notices, err := end.scheduled(ctx)
		if err = cmp.Or(r.err, err); err != nil {
			return err
		}

		line := func(label, format string, args ...any) {
			fmt.Fprintf(out, "  %-10s %s\n", label, fmt.Sprintf(format, args...))
		}
		state, caps := map[bool]string{true: "paused", false: "running"}[status.Paused], status.Allowance
		fmt.Fprintf(out, "%s: %s, epoch %d, at block %d\n", end.Name, state, status.Epoch, r.head.Number)
		line("admin", "%s, with a timelock of %s", admin, time.Duration(timelock)*time.Second)
		line("signers", "%d of %v", status.Threshold, status.Signers)
		line("daily cap", "%s, of which %s is left", protocol.Amount(caps.DailyCap), protocol.Amount(caps.DailyLeft))
		line("burst cap", "%s, of which %s is left", protocol.Amount(caps.BurstCap), protocol.Amount(caps.BurstLeft))
		line("terms", "at least %s a transfer, for a fee of %d wei", protocol.Amount(minimum.Uint64()), fee)
		for _, n := range notices {
			line("notice", "%s, %s: %s", n.ID(), n.notice, n.Summary)
		}
	}
	return nil
}
