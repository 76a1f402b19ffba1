package e2e

import (
	"context"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// payroll is a company that keeps paying, and can repeat every request that it has ever made.
type payroll struct {
	*world
	gateway *payments.Client
	made    atomic.Int64
}

const (
	payrollGroup = 12
	// payees is small, so that most payments differ only in their keys. A payee's number says how it is paid.
	payees = 6
)

func payrollRequests(first, count int64) (requests []payments.Keyed) {
	for i := first; i < first+count; i++ {
		request := []payments.Request{{}, {Speed: payments.Instant}, {Direction: protocol.Payouts}}[i%3]
		request.Recipient, request.Amount = common.BigToAddress(big.NewInt(1<<40+i%payees)), dollar
		requests = append(requests, payments.Keyed{IdempotencyKey: fmt.Sprint("wage-", i), Request: request})
	}
	return requests
}

func (p *payroll) send(requests []payments.Keyed) []payments.Result {
	results, err := p.gateway.CreateMany(p.ctx, requests)
	for _, result := range results {
		if err != nil || result.Error != nil {
			p.t.Errorf("a request got %v and %v", result.Error, err)
			return nil
		}
	}
	return results
}

// keepPaying makes 120 payments a second, and returns once all are acknowledged.
func (p *payroll) keepPaying(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for service.Sleep(ctx, 100*time.Millisecond) {
		first := p.made.Add(payrollGroup) - payrollGroup
		requests.Go(func() { p.send(payrollRequests(first, payrollGroup)) })
	}
}

// awaitSent waits until the next payments are in blocks.
func (p *payroll) awaitSent() {
	first := p.made.Add(payrollGroup) - payrollGroup
	for _, result := range p.send(payrollRequests(first, payrollGroup)) {
		must.Get(p.gateway.Wait(p.ctx, result.Payment.ID, payments.Sent, payments.Delivered))
	}
}

func (p *payroll) leads(replica network.Member) bool {
	request := must.Get(http.NewRequestWithContext(p.ctx, http.MethodGet, replica.ControlURL()+"/metrics", nil))
	response, err := http.DefaultClient.Do(request)
	p.must(err)
	defer response.Body.Close()
	return strings.Contains(string(must.Get(io.ReadAll(response.Body))), `trestle_gateway_leader{route="brindle"} 1`)
}

// lose takes the database away while the leader is frozen and has batches in both mempools, and follows the runbook.
func (p *payroll) lose(replace func() (release func() error, err error)) {
	p.awaitSent()
	for _, side := range protocol.Sides {
		p.halt(side, true)
	}
	for _, side := range protocol.Sides {
		node, treasury := p.node(side), p.net.Accounts[network.TreasuryKey]
		networktest.Eventually(p.t, func() error {
			if must.Get(node.PendingNonceAt(p.ctx, treasury)) == must.Get(node.NonceAt(p.ctx, treasury, nil)) {
				return fmt.Errorf("%s's mempool has no batch", side)
			}
			return nil
		})
	}
	leader, other := p.net.WithRole(network.Gateway)[0], p.net.WithRole(network.Gateway)[1]
	if !p.leads(leader) {
		leader, other = other, leader
	}
	thaw := p.net.Process(leader.Name).Freeze()
	p.must(must.Get(replace())())
	p.must(p.net.Process(other.Name).Restart()) // It must find out from the ledgers, and not from what it remembers.
	networktest.Eventually(p.t, func() error {
		if err := p.net.Ready(p.ctx, other); err == nil || !strings.Contains(err.Error(), "trestle gateway recover") {
			return fmt.Errorf("the replica does not ask for a recovery: %w", err)
		}
		return nil
	})

	recovering := p.trestle("gateway", "recover", "--pay-queued", "--config", p.net.ConfigFile(other))
	for _, side := range protocol.Sides {
		p.halt(side, false)
	}
	p.t.Log(recovering.Expect(0, "Ashgrove: found", "Brindle: found", "takes payments again"))
	p.must(thaw())
	p.send(payrollRequests(0, p.made.Load()))
}

func TestNoPaymentIsMadeTwiceAfterTheGatewayLosesItsDatabase(t *testing.T) {
	s := networktest.Quick()
	s.Gateway.Float = 10_000
	p := &payroll{world: start(t, network.Options{Scenario: s, Shape: network.Shape{Validators: 1, Signers: 3, Coordinators: 1}})}
	p.gateway = must.Get(payments.Open(payments.Config{URLs: p.net.GatewayURLs(), APIKey: p.net.APIKey}))
	t.Cleanup(p.gateway.Close)
	p.pay(p.alice, client.Deposit(p.net.Accounts[network.TreasuryKey], 25_000*dollar, "for burns"), transfer.Minted)
	database, backup := p.net.Process("gateway-db"), filepath.Join(p.net.ScratchDir(), "backup")
	stop := p.background(p.keepPaying)

	p.awaitSent()
	p.must(database.Snapshot(backup))
	p.lose(func() (func() error, error) { return database.Rewind(backup) })
	p.lose(database.Wipe)
	stop()

	all := payrollRequests(0, p.made.Load())
	networktest.Eventually(t, func() error {
		for _, result := range p.send(all) {
			if result.Payment.Status != payments.Succeeded {
				return fmt.Errorf("%s is %+v", result.Payment.IdempotencyKey, result.Payment.Progress)
			}
		}
		return nil
	})
	for _, request := range all[:payees] {
		got := must.Get(p.Balance(p.ctx, request.Recipient))
		if want := protocol.Amount(len(all)/payees) * dollar; got.Ashgrove.Tokens+got.Brindle.Tokens != want {
			t.Errorf("%s has %s dollars and %s backed tokens, and was to get %s", request.Recipient, got.Ashgrove.Tokens, got.Brindle.Tokens, want)
		}
	}
	p.expectStatement(uint64(len(all)))
}

// expectStatement requires that each payment counts once, and that the losses are named.
func (p *payroll) expectStatement(count uint64) {
	period := transfer.Period{From: time.Now().Add(-time.Hour), To: time.Now()}
	networktest.Eventually(p.t, func() error {
		made, err := p.gateway.Statement(p.ctx, period)
		if err == nil && (!made.Final || made.Deposits.Delivered.Count+made.Payouts.Delivered.Count+made.Instant.Delivered.Count != count ||
			!strings.Contains(strings.Join(made.Missing, " "), "The database lost data")) {
			return fmt.Errorf("after %d payments the statement is %+v", count, made)
		}
		return err
	})
	keyFile := filepath.Join(p.t.TempDir(), "api-key")
	p.must(os.WriteFile(keyFile, []byte(p.net.APIKey), 0o600))
	command := []string{"statement", "--gateway", p.net.GatewayURLs()[0], "--api-key-file", keyFile, "--from", "2020-01-01", "--to", "2999-01-01"}
	p.t.Log(p.trestle(command...).Expect(0, "NOT FINAL", "INCOMPLETE: The database lost data", "Instant payments", "- Gas"))
	p.trestle(append(command, "--lines")...).Expect(0, "deposit,delivered,ashgrove,", ",wage-0,")
}
