package payroll

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

var queueNames = map[protocol.Direction]string{protocol.Deposits: "deposits", protocol.Payouts: "burns"}

func (g *gateway) admit(ctx context.Context, direction protocol.Direction, rows []*Row, spare protocol.Amount) error {
	key := g.account.APIKey
	if !slices.Contains(key.Scopes, "pay") {
		return refuse(`the API key %q does not have the scope "pay"`, key.Name)
	}
	var problems Problems
	for _, row := range rows {
		if debit := row.debit(); key.MaxAmount != 0 && debit > key.MaxAmount {
			problems = append(problems, Problem{row.Number, fmt.Sprintf("%s is more than the API key %q may pay at once, %s", debit, key.Name, key.MaxAmount)})
		} else if most := g.account.Limits.MaxAmount; most != nil && debit > *most {
			problems = append(problems, Problem{row.Number, fmt.Sprintf("%s is more than the account may pay at once, %s", debit, most)})
		} else if err := g.checkOwn(row.Reference); err != nil {
			problems = append(problems, Problem{row.Number, err.Error()})
		}
	}
	if len(problems) > 0 {
		return problems.orNil()
	}
	// This comes after the balance, so that no payment counts as both spent and queued.
	asking, cancel := context.WithTimeout(ctx, gatewayWait)
	defer cancel()
	now, err := g.client.Account(asking)
	if err != nil {
		return err
	}
	var queued protocol.Amount
	for _, queue := range now.Queues {
		if queue.Name == queueNames[direction] {
			queued = queue.Amount
		}
	}
	room, limit := spare-min(spare, queued), fmt.Sprintf("the gateway has already queued %s of the %s that it can spend", queued, spare)
	if left := key.DailyAmount - min(key.DailyAmount, now.APIKey.SpentToday); key.DailyAmount != 0 && left < room {
		room, limit = left, fmt.Sprintf("the API key %q may pay %s a day, of which %s is left today (UTC)", key.Name, key.DailyAmount, left)
	}
	if daily := now.Limits.DailyAmount; daily != nil && *daily-min(*daily, now.SpentToday) < room {
		room = *daily - min(*daily, now.SpentToday)
		limit = fmt.Sprintf("the account may pay %s a day, of which %s is left today (UTC)", daily, room)
	}
	if err = g.fitNew(ctx, direction, rows, room); errors.Is(err, errNoRoom) {
		return refuse("the unpaid rows need %s, and %s", debitOf(rows), limit)
	}
	return err
}

// checkOwn refuses a reference that belongs to another of the gateway's accounts.
func (g *gateway) checkOwn(reference string) error {
	if plain, isTied := transfer.CutRoute(g.account.Route, reference); isTied && plain != "" {
		return g.checkOwn(plain)
	}
	switch own := g.account.APIKey.Account; {
	case own != "" && !strings.HasPrefix(reference, own+"/"):
		return fmt.Errorf("the API key is a partner's, so the reference must begin with %q, after any route's name", own+"/")
	case own == "":
		if name, _, hasName := strings.Cut(reference, "/"); hasName && slices.Contains(g.account.Partners, name) {
			return fmt.Errorf("the reference begins with %q, so only that partner of the gateway may pay it", name+"/")
		}
	}
	return nil
}

var errNoRoom = errors.New("no room")

// fitNew returns errNoRoom if the rows need more than some room. Those that the gateway already has are counted in its figures, and need none.
func (g *gateway) fitNew(ctx context.Context, direction protocol.Direction, rows []*Row, room protocol.Amount) error {
	if debitOf(rows) <= room {
		return nil
	}
	var needed atomic.Uint64
	return forEach(ctx, rows, func(ctx context.Context, row *Row) error {
		ctx, cancel := context.WithTimeout(ctx, gatewayWait)
		defer cancel()
		page, err := g.client.List(ctx, payments.Filter{LedgerReference: row.Reference, Direction: direction})
		isKnown := slices.ContainsFunc(page.Payments, func(p payments.Payment) bool {
			return p.LedgerReference == row.Reference && p.Status != payments.Failed && row.pays(p.Recipient, p.Amount)
		})
		if err == nil && !isKnown && needed.Add(uint64(row.debit())) > uint64(room) {
			return errNoRoom
		}
		return err
	})
}
