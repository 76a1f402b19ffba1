package configfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/protocol"
)

// NetworkFile is the public file that names the ledgers, and lists each route's deployment file.
type NetworkFile struct {
	// Home is the home ledger's name. The default is "ashgrove".
	Home   string      `toml:"home,omitempty"`
	Routes []RouteFile `toml:"route"`
}

// RouteFile is one route of a NetworkFile.
type RouteFile struct {
	// Name is the name of the route and of its destination.
	Name string `toml:"name"`
	// Deployment is the path of the route's deployment file.
	Deployment string `toml:"deployment"`
}

// Validate implements Validator.
func (f NetworkFile) Validate() error {
	if slices.ContainsFunc(f.Routes, func(route RouteFile) bool { return route.Name == "" || route.Deployment == "" }) {
		return errors.New("each [[route]] needs name and deployment")
	}
	return nil
}

// ListsRoutes reports whether a file is a network file.
func ListsRoutes(path string) bool {
	_, found := peek(path)["route"]
	return found
}

// LoadNetwork reads a network file and the deployment files that it lists. A deployment file is a network of one route.
func LoadNetwork(path string) (protocol.Network, error) {
	if !ListsRoutes(path) {
		deployment, err := LoadDeployment(path)
		return protocol.Network{protocol.OnlyRoute(deployment)}, err
	}
	var file NetworkFile
	if err := Load(path, &file); err != nil {
		return nil, err
	}
	var network protocol.Network
	for i, listed := range file.Routes {
		Resolve(path, &listed.Deployment)
		deployment, err := LoadDeployment(listed.Deployment)
		if err != nil {
			return nil, fmt.Errorf("route %s: %w", listed.Name, err)
		}
		route := protocol.Route{Name: listed.Name, Home: cmp.Or(file.Home, protocol.Ashgrove.String()), IsFirst: i == 0, Deployment: deployment}
		for side, end := range []*protocol.End{&route.Ashgrove, &route.Brindle} {
			if name := route.Ledger(protocol.Side(side)); name != protocol.Side(side).String() {
				end.Name = cmp.Or(end.Name, name) // Customers would otherwise read "Brindle" on every route.
			}
		}
		network = append(network, route)
	}
	if err := network.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return network, nil
}

// LoadRoute reads one route of a network or deployment file. No name means the first.
func LoadRoute(path, name string) (protocol.Route, error) {
	network, err := LoadNetwork(path)
	if len(network) == 0 {
		return protocol.Route{}, err
	}
	route, unknown := network.Route(name) // A file of version 1 comes with its error, which a takeover accepts.
	return route, cmp.Or(err, unknown)
}

// peek returns what a file holds, or nothing if Load will refuse it.
func peek(path string) (file map[string]any) {
	if text, err := fsutil.ReadText(path); err != nil || toml.Unmarshal(text, &file) != nil {
		return nil
	}
	return file
}

// Table is a program's settings for one route.
type Table interface {
	// IsSet reports whether the table lists any node.
	IsSet() bool
}

// Routes are a config's tables [route.NAME], by which it opts in to those routes. Its table [brindle] is the first route's.
type Routes[T Table] map[string]T

// DefaultRoutes gives each table [route.NAME] of a file its defaults. Load then reads the file over them.
func DefaultRoutes[T Table](path string, defaults T) Routes[T] {
	tables, _ := peek(path)["route"].(map[string]any)
	routes := Routes[T]{}
	for name := range tables {
		routes[name] = defaults
	}
	return routes
}

// Resolve is the function Resolve for the paths in each table.
func (r Routes[T]) Resolve(path string, files func(*T) []*string) {
	for name, table := range r {
		Resolve(path, files(&table)...)
		r[name] = table
	}
}

// Check validates each table, by its key in the file. A file without a [route.NAME] needs its [brindle].
func (r Routes[T]) Check(brindle T, check func(key string, table T) error) (err error) {
	if brindle.IsSet() || len(r) == 0 {
		err = check(protocol.Brindle.String(), brindle)
	}
	for _, name := range slices.Sorted(maps.Keys(r)) {
		err = errors.Join(err, check("route."+name, r[name]))
	}
	return err
}

// Served is a route that a config has opted in to, with its table.
type Served[T Table] struct {
	protocol.Route
	Table T
}

// Served returns the routes that have a table, in the network's order.
func (r Routes[T]) Served(network protocol.Network, brindle T) (served []Served[T], _ error) {
	tables := map[string]T{}
	if brindle.IsSet() {
		tables[network[0].Name] = brindle
	}
	for _, name := range slices.Sorted(maps.Keys(r)) {
		route, err := network.Route(name)
		if err != nil {
			return nil, fmt.Errorf("[route.%s]: %w", name, err)
		}
		if _, isTaken := tables[route.Name]; isTaken {
			return nil, fmt.Errorf("[route.%s] is a second table for one route; [brindle] means the network's first, which is %s", name, network[0].Name)
		}
		tables[route.Name] = r[name]
	}
	for _, route := range network {
		if table, found := tables[route.Name]; found {
			served = append(served, Served[T]{route, table})
		}
	}
	return served, nil
}
