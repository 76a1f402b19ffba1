package network

import (
	"context"
	"fmt"
	"net"
	"strconv"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/postgres"
	"trestle.example/trestle/lab/scenario"
)

// A machine under Patroni has these ports too. Its PeerPort is etcd's.
const (
	etcdPort = PeerPort + 1 + iota
	patroniPort
)

func (w *wiring) databaseConfig(m Member) any {
	config := &postgres.Config{
		DataDir: dataDir, Listen: w.listen(m, PublicPort), Ops: w.listen(m, ControlPort), Password: w.ControlToken,
		Clients: len(w.where(func(other Member) bool { return other.Role == Gateway })),
	}
	if w.Scenario.Gateway.Database != scenario.Patroni {
		return config
	}
	config.Patroni = &postgres.Patroni{Name: m.Name, API: w.listen(m, patroniPort), EtcdClient: w.listen(m, etcdPort), EtcdPeer: w.listen(m, PeerPort)}
	for _, other := range w.WithRole(Database) {
		machine := postgres.Machine{
			Name: other.Name, PostgreSQL: w.advertise(other, PublicPort), API: w.advertise(other, patroniPort), EtcdPeer: w.advertise(other, PeerPort),
			EtcdClient: other.Address(etcdPort),
		}
		if other != m {
			machine.EtcdClient = w.dial(m, other, etcdPort)
		}
		config.Patroni.Machines = append(config.Patroni.Machines, machine)
	}
	return config
}

// advertise returns the one address at which all the database's machines reach a port of one of them.
func (w *wiring) advertise(server Member, port Port) string {
	target := server.Address(port)
	if !w.Linked || w.isSparedLinks(server) {
		return target
	}
	if w.exchanges[target] == "" {
		w.exchanges[target] = net.JoinHostPort(loopback, strconv.Itoa(w.ports.take(1)))
		for _, client := range w.WithRole(Database) {
			if client != server {
				w.dial(client, server, port)
			}
		}
	}
	return w.exchanges[target]
}

// databaseURL is where a gateway replica finds its database.
func (w *wiring) databaseURL(replica Member) string {
	var servers []string
	for _, server := range w.WithRole(Database) {
		servers = append(servers, w.dial(replica, server, PublicPort))
	}
	return postgres.URL(w.ControlToken, servers...)
}

// findDatabase fails unless the programs of the scenario's database are installed.
func (p *Plan) findDatabase() error {
	if _, err := postgres.Find(); err != nil || p.Scenario.Gateway.Database != scenario.Patroni {
		return err
	}
	return postgres.FindPatroni()
}

// DatabaseIn waits until Patroni has given a machine a role, which is scenario.Primary or scenario.Standby.
func (p *Plan) DatabaseIn(ctx context.Context, role scenario.Target) (Member, error) {
	asked := map[scenario.Target]postgres.Role{scenario.Primary: postgres.Primary, scenario.Standby: postgres.Standby}[role]
	for ok := true; ok; ok = service.Sleep(ctx, probeInterval) {
		machines := p.WithRole(Database)
		answers := make(chan Member, len(machines))
		for _, m := range machines { // at once, since a frozen one never answers
			go func() {
				if !postgres.Has(ctx, m.Address(patroniPort), asked) {
					m = Member{}
				}
				answers <- m
			}()
		}
		for range machines {
			if m := <-answers; m != (Member{}) {
				return m, nil
			}
		}
	}
	return Member{}, fmt.Errorf("no machine is %s: %w", role, ctx.Err())
}
