// Command remittance is a company's day on a gateway. It onboards a partner, pays a customer in, cashes her out for a fee,
// hears of both by webhook, and reconciles the partner's statement with what it heard.
//
//	TRESTLE_API_KEY=OWNERS_KEY go run ./examples/remittance GATEWAY_URL client.toml
//
// It moves real money of the treasury to a key that it throws away, so run it against a test network on this machine.
// `trestle-lab up` starts one, and docs/lab.md says where its URL, its client.toml and its owner's key are.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: TRESTLE_API_KEY=OWNERS_KEY remittance GATEWAY_URL client.toml")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Minute)
	defer cancel()
	urls, today := os.Args[1:2], time.Now().UTC().Truncate(24*time.Hour)

	// The owner gives the partner an account, a key and a webhook.
	owner := must(payments.Open(payments.Config{URLs: urls, APIKey: os.Getenv("TRESTLE_API_KEY")}))
	name, receiver := "acme-"+strings.ToLower(rand.Text()[:6]), httptest.NewUnstartedServer(nil)
	must(owner.CreateAccount(ctx, payments.AccountRequest{Name: name, Limits: payments.Limits{DailyAmount: new(1_000 * protocol.Unit)}}))
	key := must(owner.IssueKey(ctx, name, payments.KeyRequest{Name: "app", Scopes: []string{"pay", "sponsor", "read"}}))
	hook := must(owner.SetWebhook(ctx, name, "books", payments.WebhookRequest{URL: "http://" + receiver.Listener.Addr().String(), AllowPrivate: true}))
	ends := make(chan payments.Payment, 100)
	receiver.Config.Handler = takeEnds(hook.Secret, ends)
	receiver.Start()
	defer receiver.Close()
	partner := must(payments.Open(payments.Config{URLs: urls, APIKey: key.Secret}))
	fmt.Println("onboarded", name)

	// A customer has handed over 100 dollars, and gets them as tokens. She never holds a gas coin.
	customer := client.NewKey(must(crypto.GenerateKey()))
	paidIn := must(partner.Create(ctx, "pay-in-1", payments.Request{Recipient: customer.Address(), Amount: 100 * protocol.Unit}))
	paidIn = must(awaitSuccess(ctx, ends, paidIn.ID))
	fmt.Println("paid in", paidIn.Amount)

	// She cashes 60 out, with one signature that covers the fee.
	file := must(client.LoadFile(os.Args[2]))
	ledgers := must(client.Open(must(file.On(paidIn.Route)))) // Each route has its own window.
	defer ledgers.Close()
	quote := must(partner.Quote(ctx, protocol.Payouts, 60*protocol.Unit))
	order := quote.Price(client.NumberedBurn(customer.Address(), quote.Amount, transfer.WindowSeries, 1))
	signed := must(ledgers.Authorize(ctx, customer, order, time.Hour))
	cashedOut := must(partner.Create(ctx, "cash-out-1", payments.Request{Order: &signed}))
	cashedOut = must(awaitSuccess(ctx, ends, cashedOut.ID))
	fmt.Println("cashed out", cashedOut.Amount, "for a fee of", cashedOut.FeePaid)

	// The statement, the webhooks and the ledgers must agree.
	day := must(finalStatement(ctx, partner, transfer.Period{From: today, To: time.Now().Truncate(time.Second).Add(time.Second)}))
	held := must(ledgers.Balance(ctx, customer.Address()))
	reconcile("paid in", day.Deposits.Delivered.Amount, paidIn.Amount)
	reconcile("cashed out", day.SponsoredPayouts.Delivered.Amount, cashedOut.Amount)
	reconcile("revenue", day.Revenue, quote.Fee)
	reconcile("her dollars", held.Ashgrove.Tokens, cashedOut.Amount)
	reconcile("her tokens", held.Brindle.Tokens, paidIn.Amount-cashedOut.Amount-cashedOut.FeePaid)
}

// takeEnds passes on the payments that have ended. A real receiver stores them before it answers.
func takeEnds(secret string, ends chan<- payments.Payment) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // A body that is cut short has no valid signature.
		events, err := payments.VerifyWebhook(secret, r.Header, body)
		if err != nil {
			http.Error(w, err.Error(), http.StatusUnauthorized)
		}
		for _, event := range events {
			if event.Payment.Status.Ended() {
				ends <- event.Payment
			}
		}
	}
}

// awaitSuccess passes over other payments, since an event may arrive twice.
func awaitSuccess(ctx context.Context, ends <-chan payments.Payment, id string) (payments.Payment, error) {
	for {
		select {
		case <-ctx.Done():
			return payments.Payment{}, fmt.Errorf("no webhook has told of the end of %s: %w", id, ctx.Err())
		case p := <-ends:
			if p.ID == id && p.Status != payments.Succeeded {
				return p, fmt.Errorf("%s has ended as %s: %s", id, p.Status, p.Reason.Message)
			} else if p.ID == id {
				return p, nil
			}
		}
	}
}

// finalStatement waits until the gateway has booked the whole period.
func finalStatement(ctx context.Context, gateway *payments.Client, period transfer.Period) (payments.Statement, error) {
	for ; ; time.Sleep(time.Second) {
		if s, err := gateway.Statement(ctx, period); s.Final || err != nil && !errors.Is(err, payments.NotBooked) {
			return s, err
		}
	}
}

func reconcile(what string, shown, expected protocol.Amount) {
	if shown != expected {
		log.Fatalf("%s is %s, and should be %s", what, shown, expected)
	}
	fmt.Printf("reconciled %s: %s\n", what, shown)
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
