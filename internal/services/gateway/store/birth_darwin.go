package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// birthOf returns when a file was created, in Unix nanoseconds, or 0 if its file system does not say.
func birthOf(f *os.File) int64 {
	var stat unix.Stat_t
	if unix.Fstat(int(f.Fd()), &stat) != nil {
		return 0
	}
	return stat.Btim.Nano()
}
