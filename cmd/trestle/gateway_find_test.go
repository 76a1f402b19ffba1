package main

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
)

func TestFindTellsWhereAPaymentsMoneyIsAndWhatComesNext(t *testing.T) {
	paid := payments.Payment{
		ID: "pay_1", Route: "cedar", Direction: protocol.Payouts, Recipient: common.Address{0xab}, Amount: 25 * protocol.Unit, Sponsored: true,
		Metadata: map[string]string{"note": "\x1b[2J"}, Progress: payments.Progress{Status: payments.Sent},
	}
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var answer any = payments.Page{}
		switch query := r.URL.Query(); {
		case r.URL.Path == "/v1/account":
			answer = payments.Account{HomeLedger: "Ethereum"}
		case query.Has("recipient") && !query.Has("cursor"):
			answer = payments.Page{Next: "more"}
		case query.Has("recipient"), query.Has("sender"):
			answer = payments.Page{Payments: []payments.Payment{paid}}
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	defer gateway.Close()
	t.Setenv("TRESTLE_API_KEY", "secret")
	find := func(text string) (string, error) {
		var out bytes.Buffer
		command := findCommand()
		command.SetArgs([]string{"--gateway", gateway.URL, text})
		command.SetOut(&out)
		command.SetErr(&out)
		err := command.Execute()
		return out.String(), err
	}
	told, err := find(" " + paid.Recipient.Hex() + "\n")
	for _, want := range []string{"pay_1 is sent: 25 dollars", "It has left the customer on cedar", "pays the recipient on Ethereum once", `"note = \x1b[2J"`} {
		if err != nil || strings.Count(told, want) != 1 {
			t.Errorf("it does not say %q once: %v\n%s", want, err, told)
		}
	}
	if _, err := find("invoice 7"); err == nil || !strings.Contains(err.Error(), "no payment") {
		t.Errorf("for no match it says %v", err)
	}
}

func TestTheOwnerFindsAPartnersPaymentByItsIdempotencyKey(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var answer any = payments.Page{}
		switch query := r.URL.Query(); {
		case r.URL.Path == "/v1/account":
			answer = payments.Account{APIKey: payments.APIKey{Scopes: []string{"owner"}}}
		case r.URL.Path == "/v1/accounts" && !query.Has("cursor"):
			answer = payments.ManagedAccounts{Accounts: []payments.ManagedAccount{{Name: "acme"}}, Next: "acme"}
		case r.URL.Path == "/v1/accounts":
			answer = payments.ManagedAccounts{Accounts: []payments.ManagedAccount{{Name: "bolt"}}}
		case query.Get("idempotency_key") == "k2" && r.Header.Get(payments.AccountHeader) == "bolt":
			answer = payments.Page{Payments: []payments.Payment{{ID: "pay_2", Account: "bolt"}}}
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	defer gateway.Close()
	t.Setenv("TRESTLE_API_KEY", "secret")
	var out bytes.Buffer
	command := findCommand()
	command.SetArgs([]string{"--gateway", gateway.URL, "k2"})
	command.SetOut(&out)
	if err := command.Execute(); err != nil || !strings.Contains(out.String(), "pay_2") {
		t.Errorf("it says %q and %v", &out, err)
	}
}
