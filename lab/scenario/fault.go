package scenario

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"trestle.example/trestle/protocol"
)

// Verb is what a fault does.
type Verb string

// The verbs.
const (
	Kill    Verb = "kill"
	Freeze  Verb = "freeze"
	Cut     Verb = "cut"
	Slow    Verb = "slow"
	Wipe    Verb = "wipe"
	Rewind  Verb = "rewind"
	Lag     Verb = "lag"
	Reorg   Verb = "reorg"
	Poison  Verb = "poison"
	Halt    Verb = "halt"
	Lie     Verb = "lie"
	Steal   Verb = "steal"
	Rotate  Verb = "rotate"
	Restart Verb = "restart"
	Flood   Verb = "flood"

	Counterfeit Verb = "counterfeit"
)

// The ways in which a signer and a coordinator can lie.
var (
	SignerModes      = []string{"forge", "equivocate", "eager", "garbage", "stall", "withhold"}
	CoordinatorModes = []string{"replay", "reorder", "tamper", "censor", "trickle", "dawdle", "collude"}
)

// Fault is one thing done to the network. Only the keys of its verb are set.
type Fault struct {
	At          Duration `toml:"at"`
	Do          Verb     `toml:"do"`
	Target      []Target `toml:"target"`
	For         Duration `toml:"for,omitempty"` // zero: until the run ends
	Delay       Duration `toml:"delay,omitempty"`
	Age         Duration `toml:"age,omitempty"`
	Behind      Duration `toml:"behind,omitempty"`
	Depth       int      `toml:"depth,omitempty"`
	DropShare   float64  `toml:"drop_share,omitempty"`
	ReplaceWith *int     `toml:"replace_with,omitempty"` // nil: as many blocks as Depth
	CatchUp     bool     `toml:"catch_up,omitempty"`
	Mode        string   `toml:"mode,omitempty"`
	Pace        float64  `toml:"pace,omitempty"`   // zero: DefaultPace
	Count       int      `toml:"count,omitempty"`  // of a flood's transfers in one block
	Blocks      int      `toml:"blocks,omitempty"` // how many blocks are flooded; zero: one
	Batch       int      `toml:"batch,omitempty"`  // of a flood's transfers in one call of the bridge; zero: a mixture
	Amount      uint64   `toml:"amount,omitempty"` // that is counterfeited, in whole units
}

// DefaultPace is the share of what arrives that a dawdling coordinator delivers.
const DefaultPace = 0.7

// FloodAmount is the amount of each transfer of a flood, which is the least that a lab network takes.
const FloodAmount = 1 * Unit

// maxFloodBatch is where a larger batch would make a flood no cheaper.
const maxFloodBatch = 512

// Floods lists the faults that flood one of the route's ledgers. A flood of Ashgrove is deposits to Brindle.
func (s *Scenario) Floods(chain protocol.Side) []Fault {
	return slices.DeleteFunc(slices.Clone(s.Faults), func(f Fault) bool {
		return f.Do != Flood || !slices.Contains(s.Sides(), chain) || !slices.Contains(f.Target, Target(s.LedgerName(chain)))
	})
}

// Flooded counts the transfers of all floods on a ledger.
func (s *Scenario) Flooded(chain protocol.Side) (count int) {
	for _, f := range s.Floods(chain) {
		count += f.Count * max(f.Blocks, 1)
	}
	return count
}

// NewBlocks is the length of the branch that a reorg adds.
func (f Fault) NewBlocks() int {
	if f.ReplaceWith == nil {
		return f.Depth
	}
	return *f.ReplaceWith
}

// grammar is what one verb accepts. An operator stands for whichever of its
// processes the verb can act on.
type grammar struct {
	targets  []Kind
	noun     string   // the targets, in words
	needs    string   // the extra key that it must have
	optional []string // the extra keys that it may have
}

var (
	processKinds = []Kind{Signer, SignerNode, Operator, Coordinator, Monitor, MonitorNode, API, Filler, Gateway, GatewayDB, DatabaseMachine, DatabaseRole, WholeLedger, Validator, Leader}
	nodeKinds    = []Kind{SignerNode, Operator, MonitorNode, Validator, Leader}

	grammars = map[Verb]grammar{
		Kill:    {targets: processKinds},
		Freeze:  {targets: processKinds},
		Cut:     {targets: processKinds},
		Slow:    {targets: processKinds, needs: "delay"},
		Wipe:    {targets: processKinds},
		Rewind:  {targets: processKinds, needs: "age"},
		Lag:     {targets: nodeKinds, noun: "a node", needs: "behind"},
		Poison:  {targets: nodeKinds, noun: "a node"},
		Reorg:   {targets: []Kind{WholeLedger}, noun: "a whole ledger", needs: "depth", optional: []string{"drop_share", "replace_with"}},
		Halt:    {targets: []Kind{WholeLedger}, noun: "a whole ledger", optional: []string{"catch_up"}},
		Lie:     {targets: []Kind{Signer, Operator, Coordinator}, noun: "a signer or a coordinator", needs: "mode", optional: []string{"pace"}},
		Flood:   {targets: []Kind{WholeLedger}, noun: "a whole ledger", needs: "count", optional: []string{"blocks", "batch"}},
		Steal:   {targets: []Kind{Signer, Operator}, noun: "signers"},
		Restart: {targets: processKinds},
		Rotate:  {targets: []Kind{Signer, Operator}, noun: "signers"},

		Counterfeit: {targets: []Kind{WholeLedger}, noun: "a destination", needs: "amount"},
	}
)

func (f Fault) validate(s *Scenario) *keyError {
	rules, known := grammars[f.Do]
	if !known {
		return badKey("do", "%q is not a verb: use kill, restart, freeze, cut, slow, wipe, rewind, lag, reorg, poison, halt, flood, counterfeit, lie, steal or rotate", f.Do)
	}
	if err := f.validateExtras(rules); err != nil {
		return err
	}
	if len(f.Target) == 0 {
		return badKey("target", "is missing: %s", s.targetHelp())
	}
	for i, target := range f.Target {
		kind := target.Kind()
		switch {
		case !s.has(target):
			return badKey("target", "%q is not a target: %s", target, s.targetHelp())
		case !slices.Contains(rules.targets, kind) || f.Do == Counterfeit && target.Chain() == protocol.Ashgrove:
			return badKey("target", "%s acts on %s, not on %s", f.Do, rules.noun, target)
		case slices.Contains(f.Target[:i], target):
			return badKey("target", "%s is listed twice", target)
		}
		modes := SignerModes
		if kind == Coordinator {
			modes = CoordinatorModes
		}
		if f.Do == Lie && !slices.Contains(modes, f.Mode) {
			return badKey("mode", "%s cannot lie by %q: use one of %s", target, f.Mode, strings.Join(modes, ", "))
		}
	}
	return nil
}

func (f Fault) validateExtras(rules grammar) *keyError {
	extras := []struct {
		key string
		set bool
	}{
		{"delay", f.Delay.Duration != 0}, {"age", f.Age.Duration != 0}, {"behind", f.Behind.Duration != 0},
		{"depth", f.Depth != 0}, {"drop_share", f.DropShare != 0}, {"mode", f.Mode != ""},
		{"replace_with", f.ReplaceWith != nil}, {"catch_up", f.CatchUp}, {"pace", f.Pace != 0},
		{"count", f.Count != 0}, {"blocks", f.Blocks != 0}, {"batch", f.Batch != 0}, {"amount", f.Amount != 0},
	}
	for _, extra := range extras {
		if extra.key == rules.needs && !extra.set {
			return badKey(extra.key, "is missing or zero, and %s needs it", f.Do)
		}
		if extra.set && extra.key != rules.needs && !slices.Contains(rules.optional, extra.key) {
			return badKey(extra.key, "means nothing to %s: remove it", f.Do)
		}
	}
	return f.validateValues()
}

func (f Fault) validateValues() *keyError {
	if (f.Do == Rotate || f.Do == Restart || f.Do == Flood || f.Do == Counterfeit) && f.For.Duration != 0 {
		return badKey("for", "means nothing to %s, which is never undone: remove it", f.Do)
	}
	if f.Amount > maxWholeUnits {
		return badKey("amount", "must be at most %d", uint64(maxWholeUnits))
	}
	if f.Depth < 0 || f.Depth > maxReorgDepth {
		return badKey("depth", "must be at least 1 and at most %d", maxReorgDepth)
	}
	if f.NewBlocks() < 1 && f.Do == Reorg {
		return badKey("replace_with", "must be at least 1, because a node changes branch only for a new block")
	}
	if f.Pace != 0 && f.Mode != "dawdle" {
		return badKey("pace", "means nothing to the lie %s: remove it", f.Mode)
	}
	return cmp.Or(f.validateFlood(), checkShare("pace", f.Pace), checkShare("drop_share", f.DropShare))
}

func (f Fault) validateFlood() *keyError {
	switch {
	case f.Count < 0 || f.Count > maxTransfers:
		return badKey("count", "must be from 1 to %d", maxTransfers)
	case f.Blocks < 0 || f.Blocks > maxTransfers/max(f.Count, 1):
		return badKey("blocks", "must be at least 1, and come to at most %d transfers", maxTransfers)
	case f.Batch < 0 || f.Batch > maxFloodBatch:
		return badKey("batch", "must be from 1 to %d", maxFloodBatch)
	}
	return nil
}

// QuorumStolenAt is when a thief first holds three signers' keys, if ever.
func (s *Scenario) QuorumStolenAt() (at time.Duration, stolen bool) {
	const quorum = 3
	since := map[int]time.Duration{}
	for _, f := range s.Faults {
		if f.Do != Steal {
			continue
		}
		for _, target := range f.Target {
			if earlier, ok := since[target.Index()]; !ok || f.At.Duration < earlier {
				since[target.Index()] = f.At.Duration
			}
		}
	}
	if len(since) < quorum {
		return 0, false
	}
	return slices.Sorted(maps.Values(since))[quorum-1], true
}
