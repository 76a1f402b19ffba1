package network

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/lab/ledger"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

func create(t *testing.T, options Options) *Plan {
	t.Helper()
	options.Scenario, options.Shape = scenario.Default(), Full
	options.Scenario.Duration.Duration = time.Second
	plan, err := Create(t.TempDir(), options)
	must.NoError(t, err)
	return plan
}

func readConfig(t *testing.T, plan *Plan, m Member) string {
	t.Helper()
	text, err := os.ReadFile(plan.ConfigFile(m))
	must.NoError(t, err)
	return string(text)
}

func TestEveryMemberIsATargetWithAValidConfigAndPortsOfItsOwn(t *testing.T) {
	plan := create(t, Options{BasePort: 9000, Linked: true})
	w := plan.wire()
	var addresses []string
	for _, m := range plan.Members() {
		if scenario.Target(m.Name).Kind() == scenario.Unknown {
			t.Errorf("no scenario can name %s", m.Name)
		}
		if err := configfile.Load(plan.ConfigFile(m), w.configs[m.Name].(configfile.Validator)); err != nil {
			t.Error(err)
		}
		for port := range m.portCount() {
			addresses = append(addresses, m.Address(port))
		}
	}
	for _, e := range w.edges {
		addresses = append(addresses, e.listen)
	}
	slices.Sort(addresses)
	if count := len(addresses); len(slices.Compact(addresses)) != count {
		t.Error("two listeners share a port")
	}
}

// A config that named another process directly would be a way round a cut.
func TestLinkedConfigsNameNoOtherProcess(t *testing.T) {
	plan := create(t, Options{BasePort: 9000, Linked: true})
	for _, m := range plan.Members() {
		config := readConfig(t, plan, m)
		for _, other := range plan.Members() {
			for port := range other.portCount() {
				if other != m && strings.Contains(config, other.Address(port)) {
					t.Errorf("%s reaches %s directly", m.Name, other.Name)
				}
			}
		}
	}
}

func TestSignersAndTheirNodesKeepToThemselves(t *testing.T) {
	plan := create(t, Options{BasePort: 9000, Linked: true})
	for _, e := range plan.wire().edges {
		client, _ := plan.Member(e.client)
		server, _ := plan.Member(e.server)
		if (client.Role == Signer || server.Role == Follower) && !strings.HasPrefix(server.Name, client.Name+"/") {
			t.Errorf("%s dials %s", client.Name, server.Name)
		}
	}
}

func TestLayoutOverHosts(t *testing.T) {
	plan := create(t, Options{BasePort: 9000, Hosts: []string{"alder", "birch", "cedar", "dogwood"}})
	for _, m := range plan.Members() {
		if config := readConfig(t, plan, m); strings.Contains(config, loopback) || strings.Contains(config, plan.Dir) {
			t.Errorf("the config of %s assumes this machine:\n%s", m.Name, config)
		}
		if owner, _, _ := strings.Cut(m.Name, "/"); m.Role == Follower {
			if service, _ := plan.Member(owner); service.Host != m.Host {
				t.Errorf("%s is not beside %s", m.Name, owner)
			}
		}
	}
	for i, validator := range plan.Validators(protocol.Brindle) {
		if validator.Host != plan.Hosts[i] {
			t.Errorf("%s is on %s", validator.Name, validator.Host)
		}
	}
	_, err := plan.Start(t.Context(), StartOptions{Host: "elm"})
	if err == nil || !strings.Contains(err.Error(), "alder, birch") {
		t.Errorf("starting an unknown host's share: %v", err)
	}
}

func TestKeystoresOpenAsAServiceWouldOpenThem(t *testing.T) {
	plan := create(t, Options{})
	key, err := keys.Open(keys.Config{Keystore: plan.Keystore("signer-2"), PasswordFile: plan.PasswordFile()})
	if err != nil || key.Address() != plan.parties().Signers[1] {
		t.Fatalf("%v, %v", key, err)
	}
	admin, err := plan.Key(AdminKey)
	if err != nil || crypto.PubkeyToAddress(admin.PublicKey) != plan.parties().Admin {
		t.Fatal(err)
	}
}

func TestNetworksThatStartTogetherGetDifferentPorts(t *testing.T) {
	firsts := make([]int, 24)
	var claiming sync.WaitGroup
	for i := range firsts {
		claiming.Go(func() {
			first, guard, err := ClaimPorts()
			if err != nil {
				t.Error(err)
				return
			}
			t.Cleanup(func() { _ = guard.Close() })
			firsts[i] = first
		})
	}
	claiming.Wait()
	slices.Sort(firsts)
	if len(slices.Compact(slices.Clone(firsts))) != len(firsts) {
		t.Fatal(firsts)
	}
}

func TestResumingMovesOffPortsThatAnotherNetworkTook(t *testing.T) {
	plan := create(t, Options{})
	rival, err := plan.claimPorts(nil)
	must.NoError(t, err)
	defer rival.Close()
	taken := plan.FirstPort

	guard, err := plan.claimPorts(func(string) {})
	must.NoError(t, err)
	defer guard.Close()
	saved, err := Load(plan.Dir)
	must.NoError(t, err)
	if m := saved.Members()[0]; saved.FirstPort == taken || !strings.Contains(readConfig(t, saved, m), m.Address(PublicPort)) {
		t.Fatalf("from port %d it moved to %d, with the config\n%s", taken, saved.FirstPort, readConfig(t, saved, m))
	}
}

func TestDamagedFolderIsNeverOverwritten(t *testing.T) {
	plan := create(t, Options{})
	must.NoError(t, os.WriteFile(plan.path(planFile), []byte(`{"shape": {"valid`), 0o600))
	if _, err := Load(plan.Dir); err == nil || errors.Is(err, ErrNoNetwork) || !strings.Contains(err.Error(), "plan.json is damaged") {
		t.Errorf("loading half a plan: %v", err)
	}
	must.NoError(t, os.Remove(plan.path(planFile)))
	if _, err := Create(plan.Dir, plan.Options); err == nil || !strings.Contains(err.Error(), "would overwrite") {
		t.Errorf("creating over the keys of a lost plan: %v", err)
	}
}

func TestEraseLeavesOtherFiles(t *testing.T) {
	plan := create(t, Options{BasePort: 9000})
	notes := filepath.Join(plan.Dir, "notes")
	must.NoError(t, errors.Join(os.WriteFile(notes, nil, 0o600), Erase(plan.Dir)))
	if _, err := os.Stat(notes); err != nil {
		t.Error(err)
	}
	if _, err := Create(plan.Dir, plan.Options); err != nil {
		t.Error(err)
	}
}

func TestADeadAPIHoldsNothingUp(t *testing.T) {
	t.Parallel()
	plan := create(t, Options{BasePort: 9000})
	var said string
	err := plan.AwaitUsable(t.Context(), plan.WithRole(API), func(line string) { said = line })
	if err != nil || !strings.Contains(said, "going on without") {
		t.Errorf("it said %q, and returned %v", said, err)
	}
}

// configsOf returns the members' configs in a network for one of the scenarios that come with the lab.
func configsOf(t *testing.T, name string) (*Plan, map[string]any) {
	t.Helper()
	s, err := scenario.Load(filepath.Join("..", "scenarios", name+".toml"))
	must.NoError(t, err)
	plan, err := Create(t.TempDir(), Options{Scenario: s, Shape: Full, BasePort: 9000})
	must.NoError(t, err)
	return plan, plan.wire().configs
}

func TestAScenarioPlaysPeakWithTheCoordinatorsDefaultLimits(t *testing.T) {
	plan, configs := configsOf(t, "default-limits")
	if traffic := plan.Scenario.Traffic[0]; traffic.Deposits != 300 || traffic.Burns != 300 {
		t.Errorf("%+v is not peak", traffic)
	}
	defaults := coordinator.DefaultConfig()
	for _, m := range plan.WithRole(Coordinator) {
		config := configs[m.Name].(*coordinator.Config)
		config.Ashgrove.URLs, config.Brindle.URLs = nil, nil
		if !reflect.DeepEqual(config.Ashgrove, defaults.Ashgrove) || !reflect.DeepEqual(config.Brindle, defaults.Brindle) {
			t.Errorf("%s has %+v and %+v", m.Name, config.Ashgrove, config.Brindle)
		}
	}
}

func TestAScenarioLetsReorgsDropTheAdminsTransactions(t *testing.T) {
	for name, wanted := range map[string]bool{"dropped-admin": true, "smoke": false} {
		plan, configs := configsOf(t, name)
		for _, m := range plan.WithRole(Validator) {
			exempt := configs[m.Name].(*ledger.Config).Reorgs.Exempt
			for key, isDropped := range map[string]bool{AdminKey: wanted, GuardianKey: wanted, monitorKey: false, "coordinator-1": false} {
				if slices.Contains(exempt, plan.Accounts[key]) == isDropped {
					t.Errorf("%s: whether %s drops the transactions of %s should be %t", name, m.Name, key, isDropped)
				}
			}
		}
	}
}
