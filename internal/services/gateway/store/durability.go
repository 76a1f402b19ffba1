package store

import (
	"context"
	"errors"
	"fmt"
	"strings"
)

// durability is the settings of a PostgreSQL server that decide what a commit outlives.
type durability struct {
	standbyNames                        string
	syncs, writesFullPages, checksPages bool
}

// Without the comment, Pgpool-II may ask a standby.
const selectDurability = `/*NO LOAD BALANCE*/ SELECT current_setting('synchronous_standby_names'), current_setting('fsync')::bool,
	current_setting('full_page_writes')::bool, current_setting('data_checksums')::bool`

func (d *durability) scan(row scanner) error {
	return row.Scan(&d.standbyNames, &d.syncs, &d.writesFullPages, &d.checksPages)
}

// risks names each setting by which the server can lose or garble an acknowledged payment.
func (d *durability) risks() (all []string) {
	for _, one := range []struct {
		isSafe bool
		risk   string
	}{
		{d.syncs, "has fsync = off, so a power cut can lose acknowledged payments"},
		{d.writesFullPages, "has full_page_writes = off, so a power cut can lose acknowledged payments"},
		{d.standbyNames != "", "waits for no synchronous standby, so a failover or a restore can lose acknowledged payments"},
		{d.checksPages, "has data_checksums = off, so it may not notice a damaged page"},
	} {
		if !one.isSafe {
			all = append(all, "PostgreSQL "+one.risk)
		}
	}
	return all
}

var (
	errAnyClient = errors.New("synchronous_standby_names has *, which a backup or a logical subscriber satisfies too; " +
		"under Patroni that means that no standby is left, so start one, and otherwise list the standbys by name")
	errAtRisk = errors.New("correct that, or set one_disk = true in the gateway's file to accept it")
)

// check returns why a commit must not be acknowledged, or nil.
func (d *durability) check(mustReplicate bool) error {
	if strings.Contains(d.standbyNames, "*") {
		return errAnyClient
	} else if risks := d.risks(); mustReplicate && len(risks) > 0 {
		return fmt.Errorf("%s; %w", strings.Join(risks, "; "), errAtRisk)
	}
	return nil
}

func (db *DB) checkDurability(ctx context.Context) error {
	var settings durability
	if err := settings.scan(db.db.Reader.QueryRowContext(ctx, selectDurability)); err != nil || !db.mustReplicate {
		return err
	}
	return settings.check(true)
}
