package store

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// birthOf returns when a file was created, in Unix nanoseconds, or 0 if its file system does not say.
func birthOf(f *os.File) int64 {
	var stat unix.Statx_t
	if unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)).UnixNano()
}
