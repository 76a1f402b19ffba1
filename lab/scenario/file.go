package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// Load reads and validates a scenario file.
func Load(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	return Parse(path, text)
}

// Parse validates a scenario's text. Its errors name the file, the line and the key.
func Parse(file string, text []byte) (*Scenario, error) {
	// A fault's target is a name or a list, which only an untyped field can take. Only a pointer tells a missing block time from zero.
	doc := struct {
		Scenario
		Faults []struct {
			Fault
			Target any `toml:"target"`
		} `toml:"fault"`
		Destinations []struct {
			Destination
			BlockTime *Duration `toml:"block_time"`
		} `toml:"destination"`
	}{Scenario: *Default()}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&doc); err != nil {
		return nil, decodeError(file, err)
	}
	s := &doc.Scenario
	for _, f := range doc.Faults {
		f.Fault.Target = targetList(f.Target)
		s.Faults = append(s.Faults, f.Fault)
	}
	for _, d := range doc.Destinations {
		usual := Default().Brindle
		d.Destination.BlockTime = *cmp.Or(d.BlockTime, &usual.BlockTime)
		if d.ReorgDepth == nil {
			d.ReorgDepth = usual.ReorgDepth
		}
		if d.Confirmations == nil {
			d.Confirmations = usual.Confirmations
		}
		s.Destinations = append(s.Destinations, d.Destination)
	}
	if len(s.Expect.Route) == 0 {
		s.Expect.Route = nil
	}
	if s.Name == "" {
		s.Name = strings.TrimSuffix(filepath.Base(file), ".toml")
	}
	for _, route := range s.RouteNames() {
		amounts := DefaultAmounts()
		for i := range s.Traffic {
			if phase := &s.Traffic[i]; phase.routeName() == route {
				if len(phase.Amounts) == 0 {
					phase.Amounts = amounts
				}
				amounts = phase.Amounts
			}
		}
	}
	if bad, ok := errors.AsType[*keyError](s.Validate()); ok {
		return nil, fmt.Errorf("%s:%d: %w", file, lineOf(text, bad.path), bad)
	}
	return s, nil
}

// Marshal writes the scenario as a file that Parse reads back unchanged.
func (s *Scenario) Marshal() ([]byte, error) { return toml.Marshal(s) }

func targetList(value any) []Target {
	switch value := value.(type) {
	case nil:
		return nil
	case []any:
		targets := make([]Target, len(value))
		for i, name := range value {
			targets[i] = Target(fmt.Sprint(name))
		}
		return targets
	default:
		return []Target{Target(fmt.Sprint(value))}
	}
}

func decodeError(file string, err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var all []error
		for _, key := range unknown.Errors {
			line, _ := key.Position()
			all = append(all, fmt.Errorf("%s:%d: unknown key %q", file, line, strings.Join(key.Key(), ".")))
		}
		return errors.Join(all...)
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		if key := bad.Key(); len(key) > 0 {
			return fmt.Errorf("%s:%d: %s: %w", file, line, strings.Join(key, "."), err)
		}
		return fmt.Errorf("%s:%d: %w", file, line, err)
	}
	return fmt.Errorf("%s: %w", file, err)
}

// lineOf finds a key such as "fault[2].depth" in the text. For a key that is
// missing it gives the line of its table, or failing that the first line.
func lineOf(text []byte, path string) int {
	var parser unstable.Parser
	parser.Reset(text)
	line, table, seen := 1, "", map[string]int{}
	for parser.NextExpression() {
		expr := parser.Expression()
		var parts []string
		var here int
		for key := expr.Key(); key.Next(); {
			parts = append(parts, string(key.Node().Data))
			here = parser.Shape(key.Node().Raw).Start.Line
		}
		name := strings.Join(parts, ".")
		switch expr.Kind {
		case unstable.ArrayTable:
			table = fmt.Sprintf("%s[%d].", name, seen[name])
			seen[name]++
		case unstable.Table:
			table = name + "."
		default:
			if table+name == path {
				return here
			}
			continue
		}
		if strings.HasPrefix(path+".", table) {
			line = here
		}
	}
	return line
}
