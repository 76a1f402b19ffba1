//go:build !linux

package postgres

import "errors"

func adoptServers() error { return errors.New("the lab runs Patroni only on Linux") }
