package database

import (
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"modernc.org/sqlite"
	sqlite3 "modernc.org/sqlite/lib"
)

// IsRace reports whether a transaction failed on a unique key, on a NULL, or on another's lock or write. Nothing of it has been committed.
func IsRace(err error) bool {
	if failure, is := errors.AsType[*pgconn.PgError](err); is {
		const notUnique, isNull, lockTimeout, deadlock, outdated = "23505", "23502", "55P03", "40P01", "40001"
		return slices.Contains([]string{notUnique, isNull, lockTimeout, deadlock, outdated}, failure.Code)
	}
	failure, is := errors.AsType[*sqlite.Error](err)
	return is && failure.Code()&0xff == sqlite3.SQLITE_CONSTRAINT
}
