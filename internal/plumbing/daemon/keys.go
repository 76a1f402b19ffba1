package daemon

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/keys"
)

// RouteKeys says where each served route's key is, for a program that sends on the home ledger. A route's table names its
// key. The file's [key], which is given as shared, is the first route's, or that of the only route served.
func RouteKeys[T configfile.Table](served []configfile.Served[T], shared keys.Config, own func(T) keys.Config) ([]keys.Config, error) {
	configs := make([]keys.Config, len(served))
	for i, route := range served {
		var none keys.Config
		takesShared := shared != none && (route.IsFirst || len(served) == 1)
		switch configs[i] = own(route.Table); {
		case takesShared && configs[i] != none:
			return nil, fmt.Errorf("both [key] and [route.%s.key] name the key of %[1]s: keep one", route.Name)
		case takesShared:
			configs[i] = shared
		case configs[i] == none && route.IsFirst:
			return nil, shared.Validate()
		case configs[i] == none:
			return nil, fmt.Errorf("the route %s needs a key of its own, in [route.%[1]s.key]", route.Name)
		}
		if err := configs[i].Validate(); err != nil {
			return nil, fmt.Errorf("the key of %s: %w", route.Name, err)
		}
	}
	return configs, nil
}

// OpenKeys unlocks the keys that RouteKeys finds.
// SECURITY: it refuses two routes with one key, since each would replace the other's transactions on the home ledger.
func OpenKeys[T configfile.Table](served []configfile.Served[T], shared keys.Config, own func(T) keys.Config) ([]keys.Key, error) {
	configs, err := RouteKeys(served, shared, own)
	if err != nil {
		return nil, err
	}
	opened, users := make([]keys.Key, len(served)), map[common.Address]string{}
	for i, route := range served {
		if opened[i], err = keys.Open(configs[i]); err != nil {
			return nil, fmt.Errorf("the key of %s: %w", route.Name, err)
		}
		address := opened[i].Address()
		if other, isTaken := users[address]; isTaken {
			return nil, fmt.Errorf("the routes %s and %s both have the key %s: give each its own", other, route.Name, address)
		}
		users[address] = route.Name
	}
	return opened, nil
}
