package reading

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/protocol"
)

// Route returns the route in use.
func (c Config) Route() protocol.Route {
	route, isListed := c.Network.RouteTo(c.Deployment.Brindle.ChainID)
	if !isListed {
		return protocol.OnlyRoute(c.Deployment)
	}
	route.Deployment = c.Deployment
	return route
}

// network returns all routes, with the Deployment in its place.
func (c Config) network() (network protocol.Network) {
	own := c.Route()
	if _, isListed := c.Network.RouteTo(own.Brindle.ChainID); !isListed {
		return protocol.Network{own}
	}
	for _, route := range c.Network {
		if route.Name == own.Name {
			route = own
		}
		network = append(network, route)
	}
	return network
}

// On returns the Config with another route in use. No name means the first. It fails if there are no nodes for that route.
func (c Config) On(name string) (Config, error) {
	network, from := c.network(), c.Route()
	to, err := network.Route(name)
	if err != nil {
		return Config{}, err
	}
	tables := configfile.Routes[NodeConfig]{}
	maps.Copy(tables, c.Routes)
	if c.Brindle.IsSet() || len(tables) == 0 {
		tables[from.Name] = c.Brindle
	}
	if _, isListed := tables[to.Name]; !isListed {
		return Config{}, fmt.Errorf("the client's file lists no nodes of %[1]s; add a table [route.%[1]s] with their urls, or name another route", to.Name)
	}
	c.Network, c.Deployment, c.Brindle, c.Routes, c.isNamed = network, to.Deployment, NodeConfig{}, nil, name != ""
	for listed, nodes := range tables {
		c.setNodes(listed, nodes)
	}
	return c, nil
}

// NamedRoute returns the name of the route in use. It is empty if that is the first, and On was not given its name.
func (c Config) NamedRoute() string {
	if route := c.Route(); c.isNamed || !route.IsFirst {
		return route.Name
	}
	return ""
}

func (c *Config) setNodes(route string, nodes NodeConfig) {
	switch {
	case route == c.Route().Name:
		c.Brindle = nodes
	case c.Routes == nil:
		c.Routes = configfile.Routes[NodeConfig]{route: nodes}
	default:
		c.Routes[route] = nodes
	}
}

// Dial returns the nodes of a chain. It must not wait for a connection.
type Dial func(chainID uint64, urls ...string) *ethrpc.Quorum

// connections are what the Readers of one network share.
type connections struct {
	dial     Dial
	closed   context.Context
	stop     context.CancelFunc
	watchers sync.WaitGroup
	home     *Ledger // without contracts

	mu      sync.Mutex
	readers map[string]*Reader
}

// connect returns a ledger without contracts, whose connections last until Close.
func (s *connections) connect(chainID uint64, settings NodeConfig) *Ledger {
	nodes, watched := s.dial(chainID, settings.URLs...), s.dial(chainID, settings.URLs...)
	isNeeded := make(chan struct{})
	s.watchers.Go(func() {
		defer nodes.Close()
		defer watched.Close()
		select {
		case <-isNeeded:
			watched.Watch(s.closed, func() {})
		case <-s.closed.Done():
		}
	})
	return &Ledger{
		Nodes: nodes, Watched: sync.OnceValue(func() *ethrpc.Quorum { close(isNeeded); return watched }),
		MaxFeeGwei: settings.MaxFeeGwei, MaxHeadAge: settings.MaxHeadAge.Duration,
	}
}

// with returns one of a route's ends, through the ledger's nodes.
func (l *Ledger) with(route protocol.Route, side protocol.Side, cacheDir string) *Ledger {
	return &Ledger{
		Bridge: bridge.Bridge{RPC: l.Nodes, End: route.End(side)}, Route: route.Name, Title: route.Deployment.Name(side), Side: side,
		Nodes: l.Nodes, Watched: l.Watched, MaxFeeGwei: l.MaxFeeGwei, MaxHeadAge: l.MaxHeadAge, CacheDir: cacheDir, IsFurther: !route.IsFirst,
	}
}

// On returns the Reader of a route, which shares the home ledger's nodes. No name means the first. Closing one closes all.
func (c *Reader) On(name string) (*Reader, error) {
	config, err := c.Settings.On(name)
	if err != nil {
		return nil, err
	}
	return c.shared.readerFor(config, c.Feeds), nil
}

func (s *connections) readerFor(config Config, feeds feed.Reader) *Reader {
	s.mu.Lock()
	defer s.mu.Unlock()
	route := config.Route()
	if s.readers[route.Name] == nil {
		config.Brindle = config.Brindle.withDefaults()
		c := &Reader{Settings: config, Route: route, Network: config.Network, Deployment: route.Deployment, Feeds: feeds, shared: s}
		c.Ledgers[protocol.Ashgrove] = s.home.with(route, protocol.Ashgrove, config.CacheDir)
		c.Ledgers[protocol.Brindle] = s.connect(route.Brindle.ChainID, config.Brindle).with(route, protocol.Brindle, config.CacheDir)
		s.readers[route.Name] = c
	}
	return s.readers[route.Name]
}

// Home returns the home ledger with the contracts of a route of the Network. That needs no nodes of the route's destination.
func (c *Reader) Home(name string) *Ledger {
	home := c.Ledgers[protocol.Ashgrove]
	if name != c.Route.Name {
		route, _ := c.Network.Route(name)
		kept, _ := c.homes.LoadOrStore(name, home.with(route, protocol.Ashgrove, home.CacheDir))
		home = kept.(*Ledger)
	}
	return home
}

// Signers returns the base URLs of the route's feeds.
func (c *Reader) Signers() []string { return c.Route.Under(c.Settings.Signers...) }

// Of returns the view's block with another route's contracts on the same ledger.
func (v *View) Of(l *Ledger) *View {
	if l == v.Ledger {
		return v
	}
	other, _ := v.others.Get(context.Background(), l, func() (*View, error) {
		other := l.Through(v.Unpinned, v.Head)
		other.Behind, other.IsAlone = v.Behind, v.IsAlone
		return other, nil
	})
	return other
}
