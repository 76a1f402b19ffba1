package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"trestle.example/trestle/client/payments"
	books "trestle.example/trestle/internal/services/gateway/statement"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// gatewayPatience is how long a gateway may take to begin its answer. Its client would go on asking for ever.
const gatewayPatience = time.Minute

func (f *statementFlags) runForGateway(ctx context.Context, out, warnings io.Writer) error {
	period, err := f.period.parse()
	if err != nil {
		return usageError(err)
	}
	gateway, err := f.gateway.open(f.nodes.route)
	if err != nil {
		return usageError(err)
	}
	defer gateway.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := time.AfterFunc(gatewayPatience, cancel)
	defer patience.Stop()

	statement, err := gateway.Statement(ctx, period)
	switch {
	case err != nil:
		return err
	case !f.hasLines && f.isJSON:
		return json.NewEncoder(out).Encode(statement)
	case !f.hasLines:
		return printGatewayStatement(out, &statement)
	}
	if !statement.Final {
		statement.Missing = append(statement.Missing, books.NotFinal(statement.Through))
	}
	for _, note := range statement.Missing {
		fmt.Fprintln(warnings, "INCOMPLETE:", note)
	}
	format := payments.CSV
	if f.isJSON {
		format = payments.JSON
	}
	lines, err := gateway.StatementLines(ctx, period, format)
	if patience.Stop(); err != nil {
		return err
	}
	defer lines.Close()
	if _, err := io.Copy(out, lines); err != nil {
		return errors.Join(errors.New("the lines are incomplete, so run it again"), err)
	}
	return nil
}

var flowTitles = map[payments.Kind]string{
	payments.Deposit: "Deposits", payments.Payout: "Payouts", payments.InstantPayment: "Instant payments", payments.Refill: "Refills of the float",
	payments.SponsoredDeposit: "Customers' deposits", payments.SponsoredPayout: "Customers' payouts",
}

func printGatewayStatement(out io.Writer, s *payments.Statement) error {
	table, standing := statementTable{bufio.NewWriter(out)}, "Final"
	if !s.Final {
		standing = "NOT FINAL, and booked up to " + s.Through.Format(time.RFC3339)
	}
	fmt.Fprintf(table, "Statement of the treasury %s\nfrom %s up to %s\n%s\n", s.Treasury, s.From.Format(time.RFC3339), s.To.Format(time.RFC3339), standing)
	for _, note := range s.Missing {
		fmt.Fprintln(table, "INCOMPLETE:", note)
	}
	for _, side := range protocol.Sides {
		fmt.Fprintf(table, "\n%s\n", [...]string{"Dollars on " + s.AshgroveName, "The float on " + s.BrindleName}[side])
		table.treasury(s.Book(side))
	}
	for _, kind := range payments.Kinds {
		if flow := s.Flows()[kind]; *flow != (payments.Flow{}) {
			fmt.Fprintf(table, "\n%s\n", flowTitles[kind])
			table.flow(flow)
		}
	}
	return table.Flush()
}

func (t statementTable) treasury(book *payments.Book) {
	t.end("  Opening balance", book.Opening, "")
	t.line("- Paid", book.Paid, "")
	t.line("+ Received", book.Received, "")
	if book.Revenue > 0 {
		t.line("  of which revenue", book.Revenue, "")
	}
	t.outside("+ Outside the gateway", book.Outside)
	t.end("= Closing balance", book.Closing, "")
	for _, gas := range book.Gas {
		fmt.Fprintf(t, "Wei of %s, which made %d transactions, of which %d reverted\n", gas.Account, gas.Transactions, gas.Reverted)
		for _, row := range [][2]string{
			{"  Opening", gas.OpeningWei}, {"- Gas", gas.GasWei}, {"- Fees", gas.FeesWei}, {"+ Outside", gas.OutsideWei}, {"= Closing", gas.ClosingWei},
		} {
			fmt.Fprintf(t, "  %-10s%30s\n", row[0], cmp.Or(row[1], "unknown"))
		}
	}
}

func (t statementTable) flow(flow *payments.Flow) {
	ifAny := func(label string, total transfer.Total) {
		if total.Count > 0 {
			t.total(label, total)
		}
	}
	t.total("  In flight before", flow.InFlightBefore)
	t.total("+ Sent", flow.Sent)
	t.total("- Delivered", flow.Delivered)
	ifAny("- Refunded", flow.Refunded)
	if flow.Loss > 0 {
		t.line("  of which not paid", flow.Loss, "kept back by the wind-down")
	}
	ifAny("- Voided", flow.Voided)
	t.total("= In flight", flow.InFlight)
	ifAny("  of which still owed", flow.Owed)
	if flow.Revenue > 0 {
		t.line("  Revenue from fees", flow.Revenue, "")
	}
	if flow.GasWei != "" {
		t.line("  Share of the gas", flow.GasWei, "wei")
	}
	if flow.FeesWei != "" {
		t.line("  Bridge's fees", flow.FeesWei, "wei")
	}
}
