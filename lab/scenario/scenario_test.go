package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

const everyKey = `name = "every-key"
seed = -7
duration = "10m"
drain = "0s"

[ashgrove]
block_time = "2s"
reorg_every = "30s"
reorg_depth = [2, 6]
confirmations = [2, 3, 4]
gas_limit = 60_000_000
max_tx_gas = 16_777_216
max_tx_kib = 512

[providers]
max_reply_mib = 10
max_logs = 10_000
max_range = 2_000
fee_cap = 0.5
keep_states = 128

[caps]
daily_mint = 2_000_000
daily_payout = 3_000_000
burst = 400_000
burst_refill = "12s"

[users]
count = 100
hot = 2
hot_share = 1
fund_all = true
idle_supply = 5

[[traffic]]
at = "0s"
deposits = 0.5
burns = 0
stuck_share = 1
blocked_share = 0.5
amounts = [{ share = 1, min = 7, max = 7 }]

[[traffic]]
at = "1m"
burns = 3

[[fault]]
at = "1s"
do = "slow"
target = ["operator-5", "brindle/leader", "api-2", "monitor"]
delay = "80ms"
for = "1m"

[[fault]]
do = "rewind"
target = "ashgrove/validator-3"
age = "1m"

[[fault]]
do = "lag"
target = "monitor/brindle"
behind = "40s"

[[fault]]
do = "reorg"
target = "brindle"
depth = 2
drop_share = 0.5

[[fault]]
do = "lie"
target = "coordinator-2"
mode = "trickle"

[[fault]]
at = "9s"
do = "steal"
target = ["signer-1", "signer-2"]

[[fault]]
at = "20s"
do = "steal"
target = ["signer-2", "signer-4"]

[[fault]]
do = "lie"
target = "coordinator-1"
mode = "dawdle"
pace = 0.9

[[fault]]
do = "flood"
target = "brindle"
count = 1_000
blocks = 2
batch = 100

[expect]
mint_p99 = "30s"
release_p99 = "0s"
paused = false
`

func mustParse(t testing.TB, text string) *Scenario {
	t.Helper()
	s, err := Parse("test.toml", []byte(text))
	must.NoError(t, err)
	return s
}

func TestParseFillsDefaultsAndKeepsZeros(t *testing.T) {
	s := mustParse(t, everyKey)
	stolenAt, stolen := s.QuorumStolenAt()
	for name, holds := range map[string]bool{
		"an explicit zero drain":      s.Drain.Duration == 0,
		"Brindle's defaults":          reflect.DeepEqual(s.Brindle, Default().Brindle),
		"Ashgrove's depths":           reflect.DeepEqual(s.Ashgrove.Confirmations, []uint64{2, 3, 4}),
		"amounts carry over":          reflect.DeepEqual(s.Traffic[1].Amounts, []Band{{1, 7, 7}}),
		"a list of targets":           len(s.Faults[0].Target) == 4,
		"a single target":             reflect.DeepEqual(s.Faults[3].Target, []Target{"brindle"}),
		"false differs from unstated": s.Expect.Paused != nil && !*s.Expect.Paused && s.Expect.Drained == nil,
		"the third key makes a theft": stolen && stolenAt == 20*time.Second,
	} {
		if !holds {
			t.Errorf("%s: got %+v", name, s)
		}
	}
}

func TestErrorsNameFileLineAndKey(t *testing.T) {
	const head = "duration = \"1m\"\n"
	const fault = head + "[[fault]]\ndo = \"halt\"\ntarget = \"brindle\"\n[[fault]]\n"
	for text, want := range map[string]string{
		"":                                 `test.toml:1: duration: is missing`,
		head + "speed = 3":                 `test.toml:2: unknown key "speed"`,
		head + "[users]\n\nwarm = 3":       `test.toml:4: unknown key "users.warm"`,
		head + "drain = \"soon\"":          `test.toml:2: drain: `,
		head + "[users]\nhot_share = 2":    `test.toml:3: users.hot_share: a share`,
		head + "[brindle]\nreorg_depth=[]": `test.toml:3: brindle.reorg_depth`,
		head + "[[traffic]]\n[[traffic]]":  `test.toml:3: traffic[1].at: must be later`,
		head + "[[traffic]]\nburns = 1\namounts = [{share = 1, min = 1, max = 250_001}]": `test.toml:4: traffic[0].amounts: a band`,
		head + "[[traffic]]\nburns = 1\namounts = [{share = 1, most = 1}]":               `test.toml:4: unknown key`,

		head + "dollar = 'euro'":               `test.toml:2: dollar: must be "usdc"`,
		head + "[users]\nblocked_partners = 1": `test.toml:3: users.blocked_partners: must be from 0 to partners`,
		head + "[brindle]\nmax_tx_kib = 2048":  `test.toml:3: brindle.max_tx_kib: must be from 64 to 1024`,
		head + "[[traffic]]\nnew_share = 2":    `test.toml:3: traffic[0].new_share: a share`,

		head + "[kms]\ndelay = '1s'\n[[fault]]\ndo = 'rotate'\ntarget = 'signer-1'": `test.toml:5: fault[0].do: rotate needs keys in files`,

		fault + "until = \"1s\"":                                             `test.toml:6: unknown key "fault.until"`,
		fault + "do = \"flood\"\ncount = 10\nbatch = 513":                    `test.toml:8: fault[1].batch: must be from 1`,
		fault + "do = \"lie\"\nmode = \"censor\"\npace = 0.5":                `test.toml:8: fault[1].pace: means nothing to the lie censor`,
		fault + "do = \"melt\"":                                              `test.toml:6: fault[1].do: "melt" is not a verb`,
		fault + "do = \"kill\"\ntarget = \"signer-6\"":                       `test.toml:7: fault[1].target: "signer-6" is not a target`,
		head + "[brindle]\nreorg_depth=[1, 129]":                             `test.toml:3: brindle.reorg_depth: must be at most 128`,
		fault + "do = \"reorg\"\ndepth = 129":                                `test.toml:7: fault[1].depth: must be at least 1 and at most 128`,
		fault + "do = \"reorg\"\ndepth = 2\nreplace_with = 0":                `test.toml:8: fault[1].replace_with: must be at least 1`,
		fault + "do = \"kill\"\ncatch_up = true":                             `test.toml:7: fault[1].catch_up: means nothing to kill`,
		fault + "do = \"halt\"\ntarget = \"signer-1\"":                       `test.toml:7: fault[1].target: halt acts on a whole ledger`,
		fault + "do = \"lag\"\ntarget = \"monitor/brindle\"":                 `test.toml:5: fault[1].behind: is missing`,
		fault + "do = \"kill\"\ntarget = \"monitor\"\ndepth = 1":             `test.toml:8: fault[1].depth: means nothing to kill`,
		fault + "do = \"lie\"\ntarget = \"signer-1\"\nmode = \"censor\"":     `test.toml:8: fault[1].mode: signer-1 cannot lie by "censor"`,
		fault + "do = \"steal\"\ntarget = [\"signer-1\", \"coordinator-1\"]": `test.toml:7: fault[1].target: steal acts on signers`,
	} {
		if _, err := Parse("test.toml", []byte(text)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q\n got %v\nwant %s...", text, err, want)
		}
	}
}

func TestTargets(t *testing.T) {
	if node := Target("signer-4/brindle"); node.Kind() != SignerNode || node.Index() != 4 || node.Chain() != protocol.Brindle {
		t.Errorf("%s is kind %d, index %d, on %s", node, node.Kind(), node.Index(), node.Chain())
	}
	for target, want := range map[Target][]Target{
		"operator-2":      {"signer-2", "signer-2/ashgrove", "signer-2/brindle"},
		"brindle":         {"brindle/validator-1", "brindle/validator-2", "brindle/validator-3"},
		"ashgrove/leader": {"ashgrove/leader"},
	} {
		if got := Default().Processes(target); !reflect.DeepEqual(got, want) {
			t.Errorf("%s expands to %v, want %v", target, got, want)
		}
	}
}

// FuzzParse also shows that the shipped scenarios parse, and that whatever
// parses is written back as the same scenario.
func FuzzParse(f *testing.F) {
	f.Add([]byte(everyKey))
	f.Add([]byte(routed))
	shipped, _ := filepath.Glob("../scenarios/*.toml")
	inFolders, _ := filepath.Glob("../scenarios/*/*.toml")
	for _, path := range append(shipped, inFolders...) {
		if _, err := Load(path); err != nil {
			f.Fatal(err)
		}
		text, _ := os.ReadFile(path)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		s, err := Parse("test.toml", text)
		if err != nil {
			return
		}
		written, err := s.Marshal()
		must.NoError(t, err)
		if len(s.Traffic) == 0 {
			s.Traffic = nil
		}
		if again := mustParse(t, string(written)); !reflect.DeepEqual(s, again) {
			t.Fatalf("wrote\n%s\nread %+v\nwant %+v", written, again, s)
		}
	})
}
