package payroll

import (
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/transfer"
)

// checkRoutes refuses the unpaid rows whose references belong to another route.
//
// SECURITY: a file that release 0.4.0 began on a further route keeps its plain references, and is finished there. Under new ones, a row
// that is still in a mempool or in a gateway's queue would be paid twice. The results or the ledger show that it was begun.
func (r *Run) checkRoutes(h *history) (problems Problems) {
	isBegun := slices.ContainsFunc(r.Rows, func(row *Row) bool {
		return row.Tx != common.Hash{} && row.Result != Conflict && r.Bridge.CheckRoute(client.Text(row.Reference)) != nil
	})
	for _, row := range r.Rows {
		err := r.Bridge.CheckRoute(client.Text(row.Reference))
		if err == nil || row.Tx != (common.Hash{}) {
			continue
		}
		owner, _ := transfer.RouteOf(r.Bridge.Network, row.Reference, transfer.Numbered{})
		if _, isRecorded := h.of(r.Payer).rows[row]; !isRecorded && (!isBegun || !owner.IsFirst) {
			problems = append(problems, Problem{row.Number, err.Error()})
		}
	}
	return problems
}

// ledgerReference is the text under which a gateway is asked to pay the row. The gateway and the ledger's readers take both forms for one.
func (r *Row) ledgerReference() string {
	if r.isTied {
		return transfer.TextOn(r.run.Bridge.Route.Name, r.Reference)
	}
	return r.Reference
}

// needsTying reports whether a gateway has refused the plain reference of a row that checkRoutes has let pass.
func (r *Row) needsTying(refusal *payments.Error) bool {
	return !r.isTied && strings.Contains(refusal.Message, transfer.ErrOtherRoute.Error()) && r.run.Bridge.CheckRoute(client.Text(r.Reference)) != nil
}
