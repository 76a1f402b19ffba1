package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/link"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// screenSlowly takes each payment's reference for its decision, and leaves out one that has none.
func screenSlowly(w http.ResponseWriter, r *http.Request) {
	var asked payments.Screening
	var answer payments.Decisions
	_ = json.NewDecoder(r.Body).Decode(&asked)
	for _, c := range asked.Payments {
		if c.Reference != "" {
			answer.Decisions = append(answer.Decisions, payments.Decision{ID: c.ID, Action: payments.Action(c.Reference), RetryAfter: 1})
		}
	}
	service.Sleep(r.Context(), time.Second)
	_ = json.NewEncoder(w).Encode(answer)
}

func TestAllowedPaymentsEndBesideHeldOmittedAndCancelledOnesOnADistantDatabase(t *testing.T) {
	s := networktest.Quick()
	s.Gateway.Float = 10_000
	p := &payroll{world: start(t, network.Options{Scenario: s, Shape: network.Shape{Validators: 1, Signers: 3, Coordinators: 1}})}
	p.gateway = must.Get(payments.Open(payments.Config{URLs: p.net.GatewayURLs(), APIKey: p.net.APIKey}))
	t.Cleanup(p.gateway.Close)
	p.pay(p.alice, client.Deposit(p.net.Accounts[network.TreasuryKey], 25_000*dollar, "for burns"), transfer.Minted)

	database := p.net.WithRole(network.Database)[0].Address(network.PublicPort)
	far, hook, secret := must.Get(link.Open("127.0.0.1:0", database)), httptest.NewServer(http.HandlerFunc(screenSlowly)), filepath.Join(t.TempDir(), "secret")
	t.Cleanup(far.Close)
	t.Cleanup(hook.Close)
	far.Set(link.Conditions{Delay: 10 * time.Millisecond})
	p.must(os.WriteFile(secret, []byte("MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWY="), 0o600))
	for _, replica := range p.net.WithRole(network.Gateway) {
		config := strings.ReplaceAll(string(must.Get(os.ReadFile(p.net.ConfigFile(replica)))), database, far.Addr())
		if !strings.Contains(config, far.Addr()) {
			t.Fatalf("the file of %s does not name the database at %s", replica.Name, database)
		}
		p.must(os.WriteFile(p.net.ConfigFile(replica), fmt.Appendf(nil, "%s\n[screening]\nurl = %q\nsecret_file = %q\n", config, hook.URL, secret), 0o600))
		p.must(p.net.Process(replica.Name).Restart())
	}

	requests := func(count int64, decision payments.Action) []payments.Keyed {
		made := payrollRequests(p.made.Add(count)-count, count)
		for i := range made {
			made[i].Reference = string(decision)
		}
		return made
	}
	kept := append(requests(600, ""), requests(600, payments.Hold)...)
	p.send(kept)
	var allowed []payments.Keyed
	var callers sync.WaitGroup
	for range 10 {
		good, unwanted := requests(5*payrollGroup, payments.Allow), requests(3, payments.Hold)
		allowed = append(allowed, good...)
		callers.Go(func() { p.send(good) })
		for _, result := range p.send(unwanted) {
			callers.Go(func() {
				if got, err := p.gateway.Cancel(p.ctx, result.Payment.ID); got.Status != payments.Cancelled {
					t.Errorf("a cancellation gave %s, and %v", got.Status, err)
				}
			})
		}
	}
	callers.Wait()

	results := p.send(allowed)
	for slices.ContainsFunc(results, func(r payments.Result) bool { return !r.Payment.Status.Ended() }) && service.Sleep(p.ctx, time.Second) {
		results = p.send(allowed)
	}
	for _, result := range results {
		if got := result.Payment; got.Status != payments.Succeeded {
			t.Errorf("%s is %+v", got.IdempotencyKey, got.Progress)
		}
	}
	for _, result := range p.send(kept) {
		if got := result.Payment; got.Status != payments.Queued || !strings.HasPrefix(got.Reason.Code, "screening_") {
			t.Errorf("%s was not allowed, and is %+v", got.IdempotencyKey, got.Progress)
		}
	}
	for _, request := range allowed[:payees] {
		got := must.Get(p.Balance(p.ctx, request.Recipient))
		if want := protocol.Amount(len(allowed)/payees) * dollar; got.Ashgrove.Tokens+got.Brindle.Tokens != want {
			t.Errorf("%s has %s dollars and %s backed tokens, and was to get %s", request.Recipient, got.Ashgrove.Tokens, got.Brindle.Tokens, want)
		}
	}
}
